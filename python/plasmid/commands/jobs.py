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
        try:
            found = store.jobs()
        except NodeUnreachable as error:
            if not re.fullmatch("[0-9a-f]{16}", args.end or ""):
                raise
            store.end_job(Job(int(args.end, 16), "", 1, None, False, 0, 0, 0, {}))
            print(f"Any job with the id {args.end} has ended, uncounted: {error}", file=sys.stderr)
            if args.json:
                print(json.dumps([{"id": args.end}]))
            return 0
        if args.end is not None:
            found = [_named(args.end, found)]
            store.end_job(found[0])
    if args.json:
        print(json.dumps([{key: getattr(job, key) for key in _KEYS} for job in found], indent=2))
    elif args.end is not None:
        job = found[0]
        print(f"Ended {job.label!r}, and freed {job.objects:,} objects, {format_size(job.bytes)}.")
    else:
        _print_table(found)
    return 0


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
