"""`plasmid jobs`: lists the cluster's jobs, or ends one."""

import json
import re
import sys

import plasmid
from plasmid import InvalidArgument, Job, NodeUnreachable
from plasmid._native import format_size
from plasmid.commands.common import node_parser, utf8

_KEYS = ("id", "label", "copies", "quota", "detached", "objects", "bytes", "moved_bytes", "waited")
_ROW = "{:16}  {:>10}  {:>10}  {:>10}  {:>6}  {:>10}  {:8}  {}"


def jobs(argv: list[str]) -> int:
    parser = node_parser("jobs", "Lists the cluster's jobs, or ends one and frees its objects.")
    parser.add_argument("--json", action="store_true", help="print a list of objects in JSON")
    parser.add_argument(
        "--end", type=utf8, metavar="JOB", help="its id, or its label if no other job has that"
    )
    args = parser.parse_args(argv)
    with plasmid.connect(args.socket) as store:
        if args.end is not None:
            _end(store, args.end, args.json)
            return 0
        show = _print_json if args.json else _print_table
        try:
            show(store.jobs())
        except NodeUnreachable as error:
            if error.results is not None:
                show(error.results)
            raise
    return 0


def _end(store: plasmid.Store, name: str, as_json: bool) -> None:
    try:
        job = _named(name, store.jobs())
    except NodeUnreachable as error:
        job = _named_despite(error, name)
        store.end_job(job)
        if job not in (error.results or []):
            why = f"any job with the id {name} has ended, but none was found: {error}"
            raise NodeUnreachable(why) from None
        print(f"Ended {job.label!r}, uncounted: {error}", file=sys.stderr)
        if as_json:
            print(json.dumps([{"id": job.id}]))
        return
    store.end_job(job)
    if as_json:
        _print_json([job])
    else:
        print(f"Ended {job.label!r}, and freed {job.objects:,} objects, {format_size(job.bytes)}.")


def _named_despite(error: NodeUnreachable, name: str) -> Job:
    """A label will do only if no job that was not found can have the same."""
    is_id = re.fullmatch("[0-9a-f]{16}", name)
    found = error.results or []
    if error._has_all_jobs:
        return _named(name, found)
    if is_id and all(job.label != name or job.id == name for job in found):
        return Job(int(name, 16), "", 1, None, False, 0, 0, 0, {})
    ids = ", ".join(job.id for job in found if job.label == name) or "none was found"
    raise NodeUnreachable(f"name the job labelled {name!r} by its id ({ids}), since {error}")


def _print_json(living: list[Job]) -> None:
    print(json.dumps([{key: getattr(job, key) for key in _KEYS} for job in living], indent=2))


def _named(name: str, living: list[Job]) -> Job:
    matches = [job for job in living if job.id == name] or [j for j in living if j.label == name]
    if not matches:
        raise InvalidArgument(f"no job has the id or label {name!r}; `plasmid jobs` lists them")
    if len(matches) > 1:
        ids = ", ".join(job.id for job in matches)
        raise InvalidArgument(f"{len(matches)} jobs are labelled {name!r}; name one of {ids}")
    return matches[0]


def _print_table(living: list[Job]) -> None:
    print(_ROW.format("JOB", "OBJECTS", "SIZE", "MOVED", "COPIES", "QUOTA", "DETACHED", "LABEL"))
    for job in living:
        sizes = map(format_size, (job.bytes, job.moved_bytes))
        quota = format_size(job.quota) if job.quota else "-"
        detached = "yes" if job.detached else "no"
        label = job.label if job.label.isprintable() else repr(job.label)
        print(_ROW.format(job.id, f"{job.objects:,}", *sizes, job.copies, quota, detached, label))
        longest = sorted(job.waited.items(), key=lambda wait: -wait[1])
        if waits := [f"{seconds:,.2f} s for {why}" for why, seconds in longest if seconds >= 0.005]:
            print(f"{'':16}  waited {', '.join(waits)}")
