"""`plasmid run`: objects as paths, for a command that knows nothing of the store."""

import argparse
import os
import re
import resource
import sys
from pathlib import Path

import plasmid
from plasmid import files
from plasmid.commands.common import node_parser
from plasmid.commands.supervise import exit_as, supervise

OUR_FAILURE = 125  # As in env and timeout, so that it is not taken for the command's.
PLACEHOLDER = re.compile(r"(?<!\$)\{([^{}]+)\}")  # ${NAME} is left to a shell.


def run(argv: list[str]) -> int:
    args, inputs = _parse(argv)
    descriptor_limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    try:
        with (
            plasmid.connect(args.socket) as store,
            files.paths(store, {name: plasmid.Ref.parse(ref) for name, ref in inputs}) as paths,
        ):
            command = [_fill_in(word, paths) for word in args.command]
            status = supervise(command, _environment(paths), descriptor_limits)
    except (plasmid.Error, OSError) as error:
        print(f"plasmid run: {error}", file=sys.stderr)
        return OUR_FAILURE
    exit_as(status)


def _parse(argv: list[str]) -> tuple[argparse.Namespace, list[tuple[str, str]]]:
    parser = node_parser(
        "run",
        "Fetches objects, and gives a command read-only paths to them for as long as it runs. "
        "{NAME} in its arguments, and $NAME in its environment, are the path of an input. "
        f"The exit status is the command's, or {OUR_FAILURE} if the inputs could not be had.",
    )
    parser.add_argument(
        "-i",
        "--input",
        action="append",
        default=[],
        metavar="NAME=REF",
        help="a file, or a bundle, which is a directory; may be repeated",
    )
    parser.add_argument("command", nargs=argparse.REMAINDER, metavar="-- COMMAND ...")
    args = parser.parse_args(argv)
    if args.command[:1] == ["--"]:
        del args.command[0]
    if not args.command:
        parser.error("give a command to run, after --")
    inputs = [text.partition("=")[::2] for text in args.input]
    if not all(ref for _, ref in inputs):
        parser.error("--input takes NAME=REF")
    if len(dict(inputs)) < len(inputs):
        parser.error("each --input needs a name of its own")
    return args, inputs


def _fill_in(word: str, paths: dict[str, Path]) -> str:
    return PLACEHOLDER.sub(lambda found: str(paths.get(found[1], found[0])), word)


def _environment(paths: dict[str, Path]) -> dict[bytes, bytes]:
    """From the one that this process was given: Python may have changed the locale since."""
    given = Path("/proc/self/environ").read_bytes().split(b"\0")
    environment = dict(entry.split(b"=", 1) for entry in given if entry.find(b"=") > 0)
    return environment | {name.encode(): os.fsencode(path) for name, path in paths.items()}
