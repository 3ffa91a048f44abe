"""`plasmid run`: datasets as ordinary files, for a command that knows nothing of the store."""

import argparse
import contextlib
import os
import re
import signal
import sys
import time
from pathlib import Path

import plasmid
from plasmid import datasets
from plasmid.commands.common import copy_count, describe, node_parser, put_into
from plasmid.commands.files import open_output, spool_path, standard_stream, write_and_block_signals
from plasmid.commands.inputs import Input, opened, signal_at_new_names
from plasmid.commands.outputs import as_put, link_targets, mirror, overlap
from plasmid.commands.supervise import LOOK, exit_as, run_undoably, supervise
from plasmid.janitor import janitor

OUR_FAILURE = 125  # As in env and timeout, so that it is not taken for the command's.
NEEDS_ROOM = 75  # Only from the process that saves the outputs, to its parent.
RESTART_SECONDS = 20  # For which a node is awaited, if it has died between two outputs.
NAME = re.compile(r"\w[\w.-]*", re.ASCII)
PLACEHOLDER = re.compile(r"(?<!\$)\{([^{}]+)\}")  # ${NAME} is left to a shell.


def run(argv: list[str]) -> int:
    args = _parse(argv)
    try:
        with plasmid.connect(args.socket) as store, contextlib.ExitStack() as held:
            if args.output:
                _check_copies(store, args.copies)
            holds = {name: held.enter_context(contextlib.ExitStack()) for name, _ in args.input}
            inputs = {name: holds[name].enter_context(opened(store, at)) for name, at in args.input}
            status = _run_command(args, inputs)
            if status == 0 and args.output:
                status = _release_and_save(args, inputs, holds)
    except (plasmid.Error, OSError) as error:
        return _complain(describe(error))
    exit_as(status)


def _check_copies(store: plasmid.Store, copies: int) -> None:
    """A put would refuse them too, but only after the command, which may take hours."""
    if copies > (most := 1 + sum(node != store.node for node in store.nodes())):
        raise plasmid.InvalidArgument(
            f"--copies can be at most {most}, since the --peers of {store.node} "
            f"name {most - 1} other nodes"
        )


def _run_command(args: argparse.Namespace, inputs: dict[str, Input]) -> int:
    paths = dict(args.output) | {name: os.fspath(each.path) for name, each in inputs.items()}
    command = [_fill_in(word, paths) for word in args.command]
    taken: list[str] = []

    def must_end() -> bool:
        taken.extend(name for name, each in inputs.items() if each.is_taken_over())
        return bool(taken)

    with signal_at_new_names(LOOK):
        status = supervise(command, _environment(paths), must_end, waits_for_all=bool(args.output))
    if taken:
        return _complain(
            f"something removed {taken[0]} from /dev/shm and another user took its name, "
            "so the command was killed"
        )
    if lost := [name for name, each in inputs.items() if not each.is_whole()]:
        failure = _complain(
            f"something removed {', '.join(lost)} from /dev/shm while the command ran, "
            "so it may have read other files or none"
        )
        return status or failure
    return status


def _complain(text: str) -> int:
    with contextlib.suppress(OSError):  # The terminal may have hung up.
        print(f"plasmid run: {text}", file=sys.stderr, flush=True)
    return OUR_FAILURE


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
        "--copies", type=copy_count, default=1, metavar="K", help="keep each output on K nodes"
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


def _release_and_save(
    args: argparse.Namespace, inputs: dict[str, Input], holds: dict[str, contextlib.ExitStack]
) -> int:
    """Inputs that outputs link to stay open. If their room is needed, mirrors take their place."""
    paths = [path for _, path in args.output]
    places = {name: os.path.realpath(each.path) for name, each in inputs.items()}
    linked: dict[str, Input] = {}
    linking = set()
    for path in paths if inputs else []:
        targets = link_targets(path)
        for name, place in places.items():
            if any(overlap(target, place) for target in targets):
                linked[name] = inputs[name]
                linking.add(path)
    for name in inputs.keys() - linked.keys():
        holds[name].close()
    outputs = [(path, "") for path in paths]
    if (status := run_undoably(lambda: _save_outputs(args, outputs, linked))) != NEEDS_ROOM:
        return status
    with janitor(spool := spool_path("run")):
        mirrors = {path: spool / str(n) / as_put(path).name for n, path in enumerate(linking)}
        if status := run_undoably(lambda: _make_mirrors(paths, spool, mirrors, linked)):
            return status
        for name in linked:
            holds[name].close()
        outputs = [(os.fspath(mirrors.get(path, path)), os.fspath(as_put(path))) for path in paths]
        return run_undoably(lambda: _save_outputs(args, outputs, {}))


def _make_mirrors(
    paths: list[str], spool: Path, mirrors: dict[str, Path], linked: dict[str, Input]
) -> int:
    places = [os.path.realpath(each.path) for each in linked.values()]
    try:
        # A put follows links, so it would save the mirrors with any output that leads to them.
        above = {os.fspath(each) for each in spool.resolve().parents}
        if any(above & link_targets(path) for path in paths):
            raise plasmid.InvalidArgument(f"{spool.parent} is part of an output")
        spool.mkdir(0o700)
        for path, copy in mirrors.items():
            copy.parent.mkdir()
            mirror(as_put(path), copy, places)
        _check_linked(linked)
    except (plasmid.Error, OSError) as error:
        return _complain(
            f"the outputs need the room of {', '.join(linked)}, but the files that they link to "
            f"there could not be copied to $TMPDIR: {describe(error)}"
        )
    return 0


def _check_linked(linked: dict[str, Input]) -> None:
    """A directory from which a cleaner has removed files looks whole to whoever reads it."""
    if lost := [name for name, each in linked.items() if not each.is_whole()]:
        raise plasmid.SystemFailure(
            f"something removed {', '.join(lost)} from /dev/shm, and an output links to it"
        )


def _save_outputs(
    args: argparse.Namespace, outputs: list[tuple[str, str]], linked: dict[str, Input]
) -> int:
    """Saves all or none. It connects anew, since the node may have restarted during the command.

    Each output is a path and a label.
    """
    saved: list[str] = []
    try:
        with plasmid.connect(args.socket) as store:
            try:
                try:
                    for path, label in outputs:
                        put_into(saved, store, path, args.copies, label)
                    _check_linked(linked)
                    _write_names(args, saved)
                finally:  # The one KeyboardInterrupt may come even here, but no later.
                    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            except BaseException:
                _free_all(store, saved, args)
                raise
    except (plasmid.Error, OSError) as error:
        if linked and isinstance(error, plasmid.StoreFull):
            return NEEDS_ROOM
        return _complain(describe(error))
    return 0


def _write_names(args: argparse.Namespace, saved: list[str]) -> None:
    lines = "".join(f"{name}={word}\n" for (name, _), word in zip(args.output, saved, strict=True))
    with open_output(args.names) if args.names else standard_stream(sys.stderr) as file:
        write_and_block_signals(file, lines.encode())  # Names that were given must stay good.


def _free_all(store: plasmid.Store, names: list[str], args: argparse.Namespace) -> None:
    """This node may be about to restart. Further copies outlast it, and so do drained ones."""
    give_up = time.monotonic() + RESTART_SECONDS
    try:
        while names:
            try:
                _free_together(store, names)
            except plasmid.NodeUnreachable:
                if time.monotonic() >= give_up or _is_connected(store):
                    raise
                store = _connect_again(args.socket, give_up)
    except plasmid.Error as error:
        for name in names:
            _complain(f"{name} may still be saved: {error}")


def _free_together(store: plasmid.Store, names: list[str]) -> None:
    """Takes from `names` those whose frees have been heard. None waits for another to begin."""
    for name in names:
        with contextlib.suppress(plasmid.Timeout):  # The node carries on with it.
            datasets.free(store, name, timeout=0)
    while names:
        datasets.free(store, names[-1])
        names.pop()


def _is_connected(store: plasmid.Store) -> bool:
    try:
        store.stats()
    except plasmid.NodeUnreachable:
        return False
    return True


def _connect_again(socket: str | None, give_up: float) -> plasmid.Store:
    while time.monotonic() < give_up:
        with contextlib.suppress(plasmid.NodeUnreachable):
            return plasmid.connect(socket)
        time.sleep(0.1)
    return plasmid.connect(socket)
