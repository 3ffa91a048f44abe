"""`plasmid save` and `plasmid load`: a job that outlives its cluster."""

import argparse
import re
import sys

import plasmid
from plasmid._native import moved_bytes
from plasmid.commands.common import node_parser, progress, utf8
from plasmid.commands.jobs import JOB_HELP, job_named
from plasmid.commands.supervise import signals_as_interrupts


def _add_place(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("url", metavar="URL", help="a directory, or s3://BUCKET/PREFIX")
    parser.add_argument(
        "--part",
        type=_part,
        default=(0, 1),
        metavar="I/N",
        help="do one of N parts, on any machines and in any order; the whole is done once each "
        "has exited with 0. Count them from 0 or from 1",
    )


def _part(text: str) -> tuple[int, int]:
    found = re.fullmatch(r"([0-9]{1,9})/([0-9]{1,9})", text)
    if not found or int(found[2]) < max(1, int(found[1])):
        raise argparse.ArgumentTypeError(f"{text!r} is not I/N, with I from 0 to N")
    return int(found[1]) % int(found[2]), int(found[2])


def save(argv: list[str]) -> int:
    parser = node_parser(
        "save",
        "Saves a job's objects, keys and shuffles. An earlier save at that place is replaced, "
        "once this one is whole.",
    )
    parser.add_argument("job", type=utf8, metavar="JOB", help=JOB_HELP)
    _add_place(parser)
    args = parser.parse_args(argv)
    with (
        signals_as_interrupts(),
        plasmid.connect(args.socket) as store,
        progress("Saving", None, moved_bytes),
    ):
        is_whole = store.save(job_named(store, args.job), args.url, part=args.part)
    if args.part[1] > 1:
        state = (
            "The save is whole."
            if is_whole
            else "This part is written; the last one finishes the save."
        )
        print(state, file=sys.stderr)
    return 0


def load(argv: list[str]) -> int:
    parser = node_parser("load", "Makes a detached job from a save, and prints its id.")
    _add_place(parser)
    args = parser.parse_args(argv)
    with (
        signals_as_interrupts(),
        plasmid.connect(args.socket) as store,
        progress("Loading", None, moved_bytes),
    ):
        job = store.load(args.url, part=args.part)
    if args.part[1] > 1:
        print(f"This part is loaded. The job is now labelled {job.label!r}.", file=sys.stderr)
    print(job.id)
    return 0
