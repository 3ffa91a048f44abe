"""`plasmid run`: datasets as ordinary files, for a command that knows nothing of the store."""

import argparse
import contextlib
import os
import re
import shlex
import signal
import sys
import time
from pathlib import Path

import plasmid
from plasmid import datasets
from plasmid.commands import keys
from plasmid.commands.common import copy_count, describe, node_parser, put_into, utf8
from plasmid.commands.files import open_output, spool_path, standard_stream, write_and_block_signals
from plasmid.commands.inputs import Inputs, is_stored
from plasmid.commands.jobs import JOB_HELP
from plasmid.commands.outputs import link_targets, stage
from plasmid.commands.supervise import (
    IGNORED_SIGNALS,
    OUR_FAILURE,
    complain,
    exit_as,
    run_undoably,
    supervise,
)
from plasmid.commands.writers import Writers
from plasmid.janitor import janitor

RESTART_SECONDS = 20  # For which a node is awaited, if it has died before the names were written.
NAME = re.compile(r"\w[\w.-]*", re.ASCII)
PLACEHOLDER = re.compile(r"(?<!\$)\{([^{}]+)\}")  # ${NAME} is left to a shell.
# Others' text that is the same to a shell, whether or not it is quoted.
PLAIN = re.compile(r"[\w@%+=:,.\-\x80-\U0010ffff]*", re.ASCII)
GONE = {
    "--writable": "leave it out, since --input now gives a path as it is",
    "--no-mount": "leave it out, since nothing is mounted any more",
}


def run(argv: list[str]) -> int:
    args = _parse(argv)
    try:
        with plasmid.connect(args.socket) as store, contextlib.ExitStack() as held:
            inputs = Inputs(store, held)
            if args.job is not None:
                args.job = inputs.job_named(args.job)
                _check_keys(store, args)
            if args.output:
                _check_copies(store, args.copies or 1)
                writers = Writers([path for _, path in args.output])
            has_puts = any(is_stored(source) for _, source in args.input + args.snapshot)
            spool = _make_spool(args, held) if has_puts else None
            inputs.take(args, spool)
            status = _run_command(args, inputs)
            if status == 0 and args.output:
                status = _release_and_save(args, inputs, spool, writers, held)
    except (plasmid.Error, OSError) as error:
        status = complain(describe(error))
    exit_as(status)


def _check_copies(store: plasmid.Store, copies: int) -> None:
    """A put would refuse them too, but only after the command, which may take hours."""
    if copies > (most := 1 + sum(node != store.node for node in store.nodes(all=True))):
        raise plasmid.InvalidArgument(
            f"--copies can be at most {most}, since {store.node} knows {most - 1} other nodes"
        )


def _check_keys(store: plasmid.Store, args: argparse.Namespace) -> None:
    for key, _ in args.output:
        with contextlib.suppress(plasmid.Timeout):  # A bad key raises another.
            store.lookup(args.job, key, timeout=0)


def _make_spool(args: argparse.Namespace, held: contextlib.ExitStack) -> Path:
    """A directory for private copies of inputs, which goes even if this process is killed."""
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


def _run_command(args: argparse.Namespace, inputs: Inputs) -> int:
    typed = dict(args.output)
    typed |= {name: _absolute(path) for name, path in args.input if name}
    typed |= inputs.paths
    paths = {name: _from_anywhere(path) for name, path in typed.items()}
    for name, source in args.snapshot + args.input:
        if name in inputs.paths:
            _refuse_name_in_script(args.command, name, source, os.path.basename(paths[name]))
    command = [_fill_in(word, paths, typed) for word in args.command]
    status, has_left_some = supervise(
        command,
        _environment(paths),
        waits_for_all=bool(args.output),
        harmless=args.harmless_signal,
        after_all=inputs.sweep if inputs.paths else None,
    )
    try:
        inputs.check()
    except plasmid.Error as error:
        failure = complain(str(error))
        status = status if status < 0 else failure  # A status of 1 may be an answer.
    if has_left_some:
        exit_as(status)  # Closing nothing, so that the guard keeps the files for them.
    return status


def _refuse_name_in_script(command: list[str], name: str, source: str, file_name: str) -> None:
    """Whoever stored a file chose its name, and an argument with more in it may be a script."""
    if PLAIN.fullmatch(file_name) or file_name == os.path.basename(source.rstrip("/")):
        return
    placeholder = f"{{{name}}}"
    alone = re.compile(rf"(--?[\w-]+=?)?{re.escape(placeholder)}(/[\w./-]*)?")
    if any(name in PLACEHOLDER.findall(word) and not alone.fullmatch(word) for word in command):
        raise plasmid.InvalidArgument(
            f"{source} is called {file_name!r}, which a shell would take for code: give "
            f'{placeholder} as an argument of its own, or write "${name}" in the script'
        )


def _parse(argv: list[str]) -> argparse.Namespace:
    parser = node_parser(
        "run",
        "Runs a command with inputs from this node's memory. {NAME} in its arguments, and $NAME in "
        "its environment, are the path of a snapshot, an input or an output. The exit status is "
        f"the command's, or {OUR_FAILURE} if an input could not be had, a snapshot or its source "
        "has changed, or an output could not be saved.",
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
    )
    parser.add_argument(
        "--job",
        type=utf8,
        metavar="JOB",
        help=f"save each output in this job, with its NAME for a key; {JOB_HELP}",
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
    parser.add_argument(
        "--harmless-signal",
        metavar="SIGNAL",
        help="one such as USR1 that never makes this command stop early, so that its outputs are "
        "saved all the same; may be repeated",
        action="append",
        default=[],
        type=_signal,
    )
    parser.add_argument("command", nargs=argparse.REMAINDER, metavar="-- COMMAND ...")
    return _checked(parser, parser.parse_args(argv))


def _checked(parser: argparse.ArgumentParser, args: argparse.Namespace) -> argparse.Namespace:
    for option, step in GONE.items():
        if vars(args)[option] is not None:
            parser.error(f"{option} has gone: {step}. To read from memory, use --snapshot NAME=DIR")
    if args.command[:1] == ["--"]:
        del args.command[0]
    if not args.command:
        parser.error("give a command to run, after --")
    try:
        args.output = [(_named if args.job is None else _keyed)(text) for text in args.output]
    except argparse.ArgumentTypeError as error:
        parser.error(f"argument -o/--output: {error}")
    if any(path.startswith("s3://") for _, path in args.output):
        parser.error("an output is a file: `plasmid get NAME -o s3://...` uploads it afterwards")
    names = [name for name, _ in args.snapshot + args.input + args.output if name]
    if len(set(names)) < len(names):
        parser.error("each --snapshot, --input and --output needs a name of its own")
    return args


def _add_input_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "-s",
        "--snapshot",
        metavar="NAME=SOURCE",
        help="a directory, a name from `plasmid put`, s3://BUCKET/PREFIX or "
        "plasmid://JOB/PREFIX, which is given as a read-only copy in memory that all jobs on this "
        "node share; may be repeated",
        action="append",
        default=[],
        type=_named,
    )
    parser.add_argument(
        "-i",
        "--input",
        metavar="[NAME=]SOURCE",
        help="a path, which is given as it is, or with NAME= a name from `plasmid put`, "
        "s3://BUCKET/KEY or plasmid://JOB/KEY; may be repeated",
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
    for option in GONE:
        parser.add_argument(option, dest=option, nargs="*", help=argparse.SUPPRESS)


def _signal(text: str) -> int:
    try:
        if text.isdigit():
            return signal.Signals(int(text))
        return signal.Signals["SIG" + text.upper().removeprefix("SIG")]
    except (KeyError, ValueError):
        raise argparse.ArgumentTypeError(f"{text!r} is not a signal") from None


def _input(text: str) -> tuple[str, str]:
    """A path may have an = in it too, as in year=2024."""
    name, _, value = text.partition("=")
    if not NAME.fullmatch(name) or name == text:
        return _unnamed(text)
    if os.path.exists(text) and not (os.path.exists(value) or is_stored(value)):
        return _unnamed(text)
    return _named(text)


def _unnamed(text: str) -> tuple[str, str]:
    if not text:
        raise argparse.ArgumentTypeError("a path is empty")
    if not is_stored(text):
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


def _keyed(text: str) -> tuple[str, str]:
    key, _, value = text.partition("=")
    if not key or not value:
        raise argparse.ArgumentTypeError(f"{text!r} is not KEY=FILE")
    return utf8(key), value


def _absolute(path: str) -> str:
    return path if os.path.isabs(path) else os.path.join(os.getcwd(), path)


def _from_anywhere(path: str) -> str:
    """Absolute, unless that would add words that a shell splits, and the user has never typed."""
    is_plain = os.path.isabs(path) or shlex.quote(os.getcwd()) == os.getcwd()
    return _absolute(path) if is_plain else path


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
    args: argparse.Namespace,
    inputs: Inputs,
    spool: Path | None,
    writers: Writers,
    held: contextlib.ExitStack,
) -> int:
    """The outputs may need the inputs' room, so what they link to in those is copied first."""
    writers.end_pipes(args.names)
    if status := run_undoably(lambda: _check_outputs(args, writers)):
        return status
    shared = [snapshot for snapshot in inputs.snapshots if not snapshot.note]
    going = tuple(f"{os.path.dirname(snapshot.path)}/" for snapshot in shared)
    staged = {}
    for number, (_, path) in enumerate(args.output if inputs.snapshots else []):
        targets = link_targets(path)
        if any(f"{target}/".startswith(going) for target in targets):
            spool = spool or _make_spool(args, held)
            staged[path] = f"{spool}/{number}/{os.path.basename(os.path.abspath(path))}"
        if spool:
            _refuse_to_save(spool, targets)
    if staged and (status := run_undoably(lambda: _copy_linked(staged, going))):
        return status
    for snapshot in shared:
        if staged:
            snapshot.check()
        inputs.release(snapshot)
    save = _save_outputs if args.job is None else _save_under_keys
    return run_undoably(lambda: save(args, staged))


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


def _copy_linked(staged: dict[str, str], going: tuple[str, ...]) -> int:
    try:
        for path, copy in staged.items():
            os.mkdir(os.path.dirname(copy))
            stage(path, Path(copy), going)
    except OSError as error:
        return complain(f"cannot save what an output links to: {describe(error)}")
    return 0


def _save_outputs(args: argparse.Namespace, staged: dict[str, str]) -> int:
    """Saves all or none. It connects anew, since the node may have restarted during the command."""
    saved: list[str] = []
    paths = [staged.get(path, path) for _, path in args.output]
    labels = [os.path.abspath(path) if path in staged else "" for _, path in args.output]
    try:
        with plasmid.connect(args.socket) as store:
            try:
                try:
                    put_into(saved, store, paths, args.copies, labels=labels)
                    _write_names(args, saved)
                finally:  # The one KeyboardInterrupt may come even here, but no later.
                    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            except BaseException:
                _free_all(store, saved)
                raise
    except (plasmid.Error, OSError) as error:
        return complain(describe(error))
    return 0


def _save_under_keys(args: argparse.Namespace, staged: dict[str, str]) -> int:
    """Keys that have been written stay, since others may have looked them up."""
    outputs = [(key, staged.get(path, path)) for key, path in args.output]
    try:
        with plasmid.connect(args.socket) as store:
            keys.put_under_keys(store, args.job, outputs, args.copies or 1)
        _write_names(args, [f"{keys.SCHEME}{args.job.id}/{key}" for key, _ in outputs])
    except (plasmid.Error, OSError) as error:
        return complain(describe(error))
    return 0


def _write_names(args: argparse.Namespace, saved: list[str]) -> None:
    lines = "".join(f"{name}={word}\n" for (name, _), word in zip(args.output, saved, strict=True))
    with open_output(args.names) if args.names else standard_stream(sys.stderr) as file:
        write_and_block_signals(file, lines.encode())  # Names that were given must stay good.


def _free_all(store: plasmid.Store, names: list[str]) -> None:
    """This node may be about to restart. Further copies outlast it, and so do drained ones."""
    give_up = time.monotonic() + RESTART_SECONDS
    try:
        while names:
            try:
                _free_together(store, names)
            except plasmid.NodeUnreachable:
                if time.monotonic() >= give_up or (not store._has_ended() and _is_connected(store)):
                    raise
                time.sleep(0.1)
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
