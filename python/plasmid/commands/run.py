"""`plasmid run`: datasets as ordinary files, for a command that knows nothing of the store."""

import argparse
import contextlib
import os
import re
import resource
import shlex
import shutil
import signal
import sys
import time
from pathlib import Path

import plasmid
from plasmid import datasets, layout
from plasmid._native import Cover, make_cover, pidfd_send_signal
from plasmid.closed_files import why_no_user_namespace
from plasmid.commands.common import copy_count, describe, node_parser, put_into
from plasmid.commands.files import open_output, spool_path, standard_stream, write_and_block_signals
from plasmid.commands.outputs import link_targets
from plasmid.commands.supervise import (
    IGNORED_SIGNALS,
    OUR_FAILURE,
    complain,
    exit_as,
    run_undoably,
    supervise,
)
from plasmid.commands.writers import Writers
from plasmid.cover_watch import watching
from plasmid.janitor import janitor
from plasmid.scripts import why_not_to_mount, with_its_scripts

RESTART_SECONDS = 20  # For which a node is awaited, if it has died before the names were written.
NAME = re.compile(r"\w[\w.-]*", re.ASCII)
PLACEHOLDER = re.compile(r"(?<!\$)\{([^{}]+)\}")  # ${NAME} is left to a shell.


def run(argv: list[str]) -> int:
    args = _parse(argv)
    try:
        with plasmid.connect(args.socket) as store, contextlib.ExitStack() as held:
            if args.output:
                _check_copies(store, args.copies or 1)
                writers = Writers([path for _, path in args.output])
            open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.setrlimit(resource.RLIMIT_NOFILE, (open_files[1],) * 2)  # Each input has one.
            has_puts = any(datasets.is_name(source) for _, source in args.input)
            spool = _make_spool(args, held) if has_puts else None
            cover = _cover(store, args, spool)
            held.callback(cover.close)
            status = _run_command(args, cover, open_files)
            if status == 0 and args.output:
                status = _release_and_save(args, cover, spool, writers)
    except (plasmid.Error, OSError) as error:
        return complain(describe(error))
    exit_as(status)


def _check_copies(store: plasmid.Store, copies: int) -> None:
    """A put would refuse them too, but only after the command, which may take hours."""
    if copies > (most := 1 + sum(node != store.node for node in store.nodes(all=True))):
        raise plasmid.InvalidArgument(
            f"--copies can be at most {most}, since {store.node} knows {most - 1} other nodes"
        )


def _make_spool(args: argparse.Namespace, held: contextlib.ExitStack) -> Path:
    """A directory for puts to appear in, which goes even if this process is killed."""
    spool = Path(os.path.realpath(spool_path("run")))
    _refuse_to_save(spool, {os.path.realpath(path) for _, path in args.output})
    held.enter_context(janitor(spool))
    try:
        spool.mkdir(0o700)
    except OSError as error:
        raise plasmid.SystemFailure(
            f"a put needs a directory in $TMPDIR to appear in: {describe(error)}"
        ) from None
    return spool


def _refuse_to_save(spool: Path, saved: set[str]) -> None:
    if saved.intersection(map(os.fspath, spool.parents)):
        raise plasmid.InvalidArgument(
            f"{spool.parent} is part of an output, but puts appear there: set another $TMPDIR"
        )


def _cover(store: plasmid.Store, args: argparse.Namespace, spool: Path | None) -> Cover:
    sources = [source for _, source in args.input]
    writable = [path for _, path in args.output] + args.writable + [args.names] * bool(args.names)
    program = shutil.which(args.command[0]) or ""
    texts = with_its_scripts(args.command, sources) if args.mount and sources else []
    if why := why_not_to_mount(texts) or why_no_user_namespace(texts, sources):
        complain(f"nothing is mounted, since {why}")
        args.mount = False
    cover = make_cover(store, sources, writable, args.mount, None, program, spool or "")
    for note in cover.notes:
        complain(note)
    return cover


def _run_command(args: argparse.Namespace, cover: Cover, open_files: tuple[int, int]) -> int:
    named = zip((name for name, _ in args.input), cover.paths, strict=True)
    typed = dict(args.output) | {name: path for name, path in named if name}
    paths = {name: _from_anywhere(path) for name, path in typed.items()}
    command = [_fill_in(word, paths, typed) for word in args.command]

    variables = dict(paths)
    if args.input and args.mount and os.geteuid() != 0:  # A user namespace hides whose the node is.
        with contextlib.suppress(OSError):
            variables |= layout.vouch_for(args.socket or layout.default_socket())

    def prepare() -> None:
        cover.enter()
        resource.setrlimit(resource.RLIMIT_NOFILE, open_files)

    sent: list[int] = []

    def watch(pidfd: int) -> contextlib.AbstractContextManager:
        def signal_command(number: int) -> None:  # It may have left the cover's namespace.
            sent.append(number)
            with contextlib.suppress(ProcessLookupError, PermissionError):
                if number == signal.SIGKILL:
                    pidfd_send_signal(pidfd, number)

        return watching(cover, signal_command)

    environment = _environment(variables)
    status = supervise(command, environment, prepare, watch, waits_for_all=bool(args.output))
    try:
        cover.check()
    except plasmid.Error as error:
        failure = complain(str(error))
        return status if status < 0 and not sent else failure  # A status of 1 may be an answer.
    return status


def _parse(argv: list[str]) -> argparse.Namespace:
    parser = node_parser(
        "run",
        "Runs a command whose inputs come from this node's memory: the node's copy of each file "
        "is mounted read-only over the master copy, for this command alone. {NAME} in its "
        "arguments, and $NAME in its environment, are the path of an input or an output. The exit "
        f"status is the command's, or {OUR_FAILURE} if an input could not be had or has changed, "
        "or an output could not be saved.",
    )
    _add_input_options(parser)
    parser.add_argument(
        "-o",
        "--output",
        metavar="NAME=FILE",
        help="a file or a directory that the command writes, which is put if it succeeds; "
        "may be repeated",
        action="append",
        default=[],
        type=_named,
    )
    parser.add_argument(
        "--copies",
        type=copy_count,
        metavar="K",
        help="keep each output on K nodes; default: 2, or 1 until there is a second node",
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
    names = [name for name, _ in args.input + args.output if name]
    if len(set(names)) < len(names):
        parser.error("each --input and --output needs a name of its own")
    return args


def _add_input_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "-i",
        "--input",
        metavar="[NAME=]SOURCE",
        help="the path of a file or a directory, or with NAME= a name from `plasmid put`; "
        "may be repeated",
        action="append",
        default=[],
        type=_input,
    )
    parser.add_argument(
        "--inputs",
        metavar="PATH",
        help="any number of paths, up to the next option or --",
        action="extend",
        nargs="*",
        dest="input",
        type=_unnamed,
    )
    parser.add_argument(
        "--writable",
        metavar="PATH",
        help="what else the command writes inside an input, which is then left uncovered",
        action="extend",
        nargs="*",
        default=[],
    )
    parser.add_argument(
        "--no-mount",
        help="read the master copies, and real copies of puts. This needs no user namespace, "
        "in which set-uid programs such as sudo have no privileges",
        action="store_false",
        dest="mount",
    )


def _input(text: str) -> tuple[str, str]:
    """A path may have an = in it too, as in year=2024."""
    name, _, value = text.partition("=")
    if not NAME.fullmatch(name) or name == text:
        return _unnamed(text)
    if os.path.exists(text) and not (os.path.exists(value) or datasets.is_name(value)):
        return _unnamed(text)
    return _named(text)


def _unnamed(text: str) -> tuple[str, str]:
    if not text:
        raise argparse.ArgumentTypeError("a path is empty")
    if not datasets.is_name(text):
        return "", text
    if not os.path.exists(text):
        raise argparse.ArgumentTypeError(f"a put has no path of its own: give --input NAME={text}")
    return "", f"./{text}"


def _named(text: str) -> tuple[str, str]:
    name, _, value = text.partition("=")
    if not NAME.fullmatch(name) or not value:
        raise argparse.ArgumentTypeError(
            f"{text!r} is not NAME=..., with a name of letters, digits, _, . and -"
        )
    return name, value


def _from_anywhere(path: str) -> str:
    """Absolute, unless that would add words that a shell splits, and the user has never typed."""
    if os.path.isabs(path) or shlex.quote(os.getcwd()) != os.getcwd():
        return path
    return os.path.join(os.getcwd(), path)


def _fill_in(word: str, paths: dict[str, str], typed: dict[str, str]) -> str:
    def path_for(found: re.Match[str]) -> str:
        is_a_part = word.endswith("/", 0, found.start())  # As in $PWD/{OUT}.
        return (typed if is_a_part else paths).get(found[1], found[0])

    return PLACEHOLDER.sub(path_for, word)


def _environment(variables: dict[str, str]) -> list[bytes]:
    """From the one that this process was given: Python may have changed the locale since."""
    with open("/proc/self/environ", "rb") as file:
        given = file.read().split(b"\0")[:-1]
    ours = tuple(f"{name}=".encode() for name in (*variables, IGNORED_SIGNALS))
    added = [os.fsencode(f"{name}={value}") for name, value in variables.items()]
    return [entry for entry in given if not entry.startswith(ours)] + added


def _release_and_save(
    args: argparse.Namespace, cover: Cover, spool: Path | None, writers: Writers
) -> int:
    """The outputs may need the inputs' room."""
    writers.end_pipes(args.names)
    if status := run_undoably(lambda: _check_outputs(args, writers)):
        return status
    if spool and (status := run_undoably(lambda: _copy_linked(args, cover, spool))):
        return status
    cover.release()
    return run_undoably(lambda: _save_outputs(args))


def _check_outputs(args: argparse.Namespace, writers: Writers) -> int:
    words = " ".join(args.command)
    given = (
        path if f"/{{{name}}}" in words else _from_anywhere(path) for name, path in args.output
    )
    relative = {path for path in given if not os.path.isabs(path)}
    if stale := relative and relative.intersection(writers.untouched()):
        return complain(
            f"the command did not write {min(stale)}. If it changes its directory, or need not "
            "write it, give the output's absolute path"
        )
    try:
        writers.check()
    except plasmid.Error as error:
        return complain(str(error))
    return 0


def _copy_linked(args: argparse.Namespace, cover: Cover, spool: Path) -> int:
    """An output may link to a put, whose path worked only for the command."""
    targets = set().union(*(link_targets(path) for _, path in args.output))
    try:
        _refuse_to_save(spool, targets)
        for target in sorted(targets):
            cover.copy_out(target)
    except plasmid.Error as error:
        return complain(f"cannot save what an output links to: {error}")
    return 0


def _save_outputs(args: argparse.Namespace) -> int:
    """Saves all or none. It connects anew, since the node may have restarted during the command."""
    saved: list[str] = []
    try:
        with plasmid.connect(args.socket) as store:
            try:
                try:
                    put_into(saved, store, [path for _, path in args.output], args.copies, "")
                    _write_names(args, saved)
                finally:  # The one KeyboardInterrupt may come even here, but no later.
                    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            except BaseException:
                _free_all(store, saved, args)
                raise
    except (plasmid.Error, OSError) as error:
        return complain(describe(error))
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
            complain(f"{name} may still be saved: {error}")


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
