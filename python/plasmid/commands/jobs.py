"""`plasmid jobs`: lists the cluster's jobs, or makes or ends one."""

import json

import plasmid
from plasmid import Job
from plasmid._native import accept_losses_of_shuffles, find_job, format_size, jobs_without_drivers
from plasmid.commands.common import accept_loss, copy_count, node_parser, utf8

JOB_HELP = "a job's id, or its label if no other job has that"
_KEYS = ("id", "label", "copies", "quota", "detached", *Job._COUNTS, *Job._LACKS)
_ROW = "{:16}  {:>10}  {:>10}  {:>10}  {:>6}  {:>10}  {:8}  {}"


def jobs(argv: list[str]) -> int:
    parser = node_parser("jobs", "Lists the cluster's jobs, or makes or ends one.")
    parser.add_argument("--json", action="store_true", help="print a list of objects in JSON")
    action = parser.add_mutually_exclusive_group()
    action.add_argument(
        "--new", type=utf8, metavar="LABEL", help="make a detached job, and print its id"
    )
    action.add_argument("--end", type=utf8, metavar="JOB", help=f"free all its objects; {JOB_HELP}")
    action.add_argument(
        "--accept-loss", type=utf8, metavar="JOB", help="free its objects with no copy in reach"
    )
    parser.add_argument(
        "--copies",
        type=copy_count,
        metavar="K",
        help="of the new job; default: 2, or 1 until there is a second node",
    )
    parser.add_argument("--quota", type=utf8, metavar="SIZE", help="of the new job, on each node")
    args = parser.parse_args(argv)
    if args.new is None and (args.copies, args.quota) != (None, None):
        parser.error("--copies and --quota go with --new")
    with plasmid.connect(args.socket) as store:
        if args.new is not None:
            job = store.job(args.new, copies=args.copies, quota=args.quota, detached=True)
            _print_json([job]) if args.json else print(job.id)
            return 0
        if args.end is not None:
            _end(store, args.end, args.json)
            return 0
        if args.accept_loss is not None:
            job = job_named(store, args.accept_loss)
            accept_loss(store, lambda: store.refs(job))
            accept_losses_of_shuffles(store, job)
        living = store.jobs()
        _print_json(living) if args.json else _print_table(living, jobs_without_drivers(store))
    return 0


def _end(store: plasmid.Store, name: str, as_json: bool) -> None:
    job = job_named(store, name)
    store.end_job(job)
    if as_json:
        _print_json([job])
    else:
        print(f"Ended {job.label!r}, and freed {job.objects:,} objects, {format_size(job.bytes)}.")


def _print_json(living: list[Job]) -> None:
    print(json.dumps([{key: getattr(job, key) for key in _KEYS} for job in living], indent=2))


def job_named(store: plasmid.Store, name: str) -> Job:
    return Job(*find_job(store, name))


def _print_table(living: list[Job], driverless: list[int]) -> None:
    print(_ROW.format("JOB", "OBJECTS", "SIZE", "MOVED", "COPIES", "QUOTA", "DETACHED", "LABEL"))
    for job in living:
        sizes = map(format_size, (job.bytes, job.moved_bytes))
        quota = format_size(job.quota) if job.quota else "-"
        detached = "yes" if job.detached else "no"
        label = job.label if job.label.isprintable() else repr(job.label)
        print(_ROW.format(job.id, f"{job.objects:,}", *sizes, job.copies, quota, detached, label))
        lacks = [f"{job.lost:,} lost"] * bool(job.lost)
        lacks += [f"{job.short_of_copies:,} short of copies"] * bool(job.short_of_copies)
        lacks += ["the last puts of a node that went may be lost"] * job.in_doubt
        if lacks:
            print(f"{'':16}  {', '.join(lacks)}")
        if job._job_id in driverless:
            print(f"{'':16}  its driver is gone or out of reach; --end frees its objects")
        longest = sorted(job.waited.items(), key=lambda wait: -wait[1])
        if waits := [f"{seconds:,.2f} s for {why}" for why, seconds in longest if seconds >= 0.005]:
            print(f"{'':16}  waited {', '.join(waits)}")
