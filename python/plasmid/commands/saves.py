"""`plasmid save` and `plasmid load`: a job that outlives its cluster."""

import plasmid
from plasmid.commands.common import node_parser, utf8
from plasmid.commands.datasets import counter_progress
from plasmid.commands.jobs import JOB_HELP, job_named
from plasmid.commands.supervise import signals_as_interrupts

URL_HELP = "a directory, or s3://BUCKET/PREFIX"


def save(argv: list[str]) -> int:
    parser = node_parser(
        "save",
        "Saves a job's objects, keys and shuffles. An earlier save at that place is replaced, "
        "once this one is whole.",
    )
    parser.add_argument("job", type=utf8, metavar="JOB", help=JOB_HELP)
    parser.add_argument("url", metavar="URL", help=URL_HELP)
    args = parser.parse_args(argv)
    with (
        signals_as_interrupts(),
        plasmid.connect(args.socket) as store,
        counter_progress("Fetching", store, "received_bytes"),
    ):
        store.save(job_named(store, args.job), args.url)
    return 0


def load(argv: list[str]) -> int:
    parser = node_parser("load", "Makes a detached job from a save, and prints its id.")
    parser.add_argument("url", metavar="URL", help=URL_HELP)
    args = parser.parse_args(argv)
    with (
        signals_as_interrupts(),
        plasmid.connect(args.socket) as store,
        counter_progress("Sending", store, "sent_bytes"),
    ):
        job = store.load(args.url)
    print(job.id)
    return 0
