"""`plasmid run`: datasets as ordinary files, for a command that knows nothing of the store."""

import argparse
import contextlib
import os
import re
import signal
import sys

import plasmid
from plasmid import datasets
from plasmid.commands.common import describe, node_parser
from plasmid.commands.supervise import exit_as, supervise

OUR_FAILURE = 125  # As in env and timeout, so that it is not taken for the command's.
NAME = re.compile(r"\w[\w.-]*", re.ASCII)
PLACEHOLDER = re.compile(r"(?<!\$)\{([^{}]+)\}")  # ${NAME} is left to a shell.


def run(argv: list[str]) -> int:
    args = _parse(argv)
    signals = signal.pthread_sigmask(signal.SIG_BLOCK, [])
    try:
        with plasmid.connect(args.socket) as store, contextlib.ExitStack() as inputs:
            paths = dict(args.output)
            for name, source in args.input:
                paths[name] = os.fspath(inputs.enter_context(datasets.open(store, source)))
            command = [_fill_in(word, paths) for word in args.command]
            status = supervise(command, _environment(paths))
        if status == 0 and args.output:
            signal.pthread_sigmask(signal.SIG_SETMASK, signals)
            _save_outputs(args)
    except (plasmid.Error, OSError) as error:
        print(f"plasmid run: {describe(error)}", file=sys.stderr)
        return OUR_FAILURE
    exit_as(status)


def _parse(argv: list[str]) -> argparse.Namespace:
    parser = node_parser(
        "run",
        "Gives a command datasets as read-only files on this node, for as long as it runs. "
        "{NAME} in its arguments, and $NAME in its environment, are the path of an input or an "
        f"output. The exit status is the command's, or {OUR_FAILURE} if an input could not be had "
        "or an output could not be saved.",
    )
    repeated = {"action": "append", "default": [], "type": _named}
    parser.add_argument(
        "-i",
        "--input",
        metavar="NAME=SOURCE",
        help="the path of a file or a directory, or a name from `plasmid put`; may be repeated",
        **repeated,
    )
    parser.add_argument(
        "-o",
        "--output",
        metavar="NAME=FILE",
        help="a file or a directory that the command writes, which is put if it succeeds; "
        "may be repeated",
        **repeated,
    )
    parser.add_argument(
        "--copies", type=int, default=1, metavar="K", help="keep each output on K nodes"
    )
    parser.add_argument(
        "--names",
        metavar="FILE",
        help="where to write a line of NAME=DATASET for each output; default: standard error",
    )
    parser.add_argument("command", nargs=argparse.REMAINDER, metavar="-- COMMAND ...")
    args = parser.parse_args(argv)
    if args.command[:1] == ["--"]:
        del args.command[0]
    if not args.command:
        parser.error("give a command to run, after --")
    if len(dict(args.input + args.output)) < len(args.input + args.output):
        parser.error("each --input and --output needs a name of its own")
    return args


def _named(text: str) -> tuple[str, str]:
    name, _, value = text.partition("=")
    if not NAME.fullmatch(name) or not value:
        raise argparse.ArgumentTypeError(
            f"{text!r} is not NAME=..., with a name of letters, digits, _, . and -"
        )
    return name, value


def _fill_in(word: str, paths: dict[str, str]) -> str:
    return PLACEHOLDER.sub(lambda found: paths.get(found[1], found[0]), word)


def _environment(paths: dict[str, str]) -> dict[bytes, bytes]:
    """From the one that this process was given: Python may have changed the locale since."""
    with open("/proc/self/environ", "rb") as file:
        given = file.read().split(b"\0")
    environment = dict(entry.split(b"=", 1) for entry in given if entry.find(b"=") > 0)
    return environment | {name.encode(): os.fsencode(path) for name, path in paths.items()}


def _save_outputs(args: argparse.Namespace) -> None:
    """Saves all or none. It connects anew, since the node may have restarted during the command."""
    with plasmid.connect(args.socket) as store, contextlib.ExitStack() as undo:
        lines = ""
        for name, path in args.output:
            saved = datasets.put(store, path, copies=args.copies)
            undo.callback(datasets.free, store, saved)
            lines += f"{name}={saved}\n"
        if args.names:
            with open(args.names, "w") as file:
                file.write(lines)
        else:
            print(lines, end="", file=sys.stderr, flush=True)
        undo.pop_all()
