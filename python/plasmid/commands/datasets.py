"""`plasmid put`, `get`, `free`, `ls` and `sweep`: files and directories that outlive a command."""

import argparse
import json
import os
import stat
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from pathlib import Path

import plasmid
from plasmid import datasets
from plasmid._native import format_size, moved_bytes, seems_mistyped, sweep_datasets, upload
from plasmid.commands import keys
from plasmid.commands.common import (
    accept_loss,
    copy_count,
    node_parser,
    progress,
    put_into,
    utf8,
)
from plasmid.commands.files import (
    CHUNK_BYTES,
    chunks_of,
    confirm_written,
    open_output,
    spool_path,
    staged,
    standard_stream,
    write_all,
    write_and_block_signals,
)
from plasmid.commands.supervise import signals_as_interrupts
from plasmid.janitor import janitor

S3 = "s3://"


def put(argv: list[str]) -> int:
    parser = node_parser(
        "put",
        "Saves a file or a directory as a dataset, and prints its name. The name works on any "
        "node until `plasmid free`, for as long as one copy exists.",
    )
    parser.add_argument("path", metavar="PATH", help="or s3://BUCKET/KEY, or - for standard input")
    parser.add_argument(
        "--copies",
        type=copy_count,
        metavar="K",
        help="keep it on K nodes; default: 2, or 1 until there is a second node",
    )
    parser.add_argument("--label", default="", metavar="TEXT", help="for `plasmid ls`")
    args = parser.parse_args(argv)

    if args.path != "-" and not args.path.startswith((S3, keys.SCHEME)):
        os.stat(args.path)  # A mistyped path is named even if no node is running.
    saved: list[str] = []
    with (
        signals_as_interrupts(),
        standard_stream(sys.stdout) as output,
        plasmid.connect(args.socket) as store,
    ):
        try:
            # The name is printed before the spool is removed, which can take seconds.
            with ExitStack() as cleanup:
                path, label = args.path, args.label
                if path == "-":
                    path, label = _spool_input(store, cleanup), label or "standard input"
                with counter_progress("Reading", store, "dataset_read_bytes"):
                    put_into(saved, store, [path], args.copies, os.fsencode(label))
                write_and_block_signals(output, f"{saved[0]}\n".encode())
                saved.clear()  # A name that was given must stay good.
        except BaseException:
            for name in saved:
                datasets.free(store, name)
            raise
    return 0


def counter_progress(label: str, store: plasmid.Store, counter: str) -> AbstractContextManager:
    before = store.stats()[counter]
    return progress(label, None, lambda: store.stats()[counter] - before)


def _spool_input(store: plasmid.Store, cleanup: ExitStack) -> str:
    """A stream has no size until it ends, so it waits on disk."""
    spool = spool_path("put")
    stream = cleanup.enter_context(standard_stream(sys.stdin))
    cleanup.enter_context(janitor(spool))
    spool.mkdir(0o700)
    with (spool / "stdin").open("wb") as file:
        for chunk in chunks_of(stream):
            if (size := file.tell() + len(chunk)) // CHUNK_BYTES > file.tell() // CHUNK_BYTES:
                _wait_for_room(store, size)
            file.write(chunk)
        file.flush()
        confirm_written(file.fileno())
    return file.name


def _wait_for_room(store: plasmid.Store, size: int) -> None:
    """Primaries stay until they are freed. For all other memory, it waits as any call does."""
    stats = store.stats()
    capacity, spill_limit = stats["store_capacity_bytes"], stats["spill_limit_bytes"]
    room = capacity - max(0, stats["store_primary_bytes"] - spill_limit)
    if size > room:
        raise plasmid.StoreFull(
            f"standard input is longer than the {format_size(room)} that {store.node} has room for"
        )
    to_be_had = stats["store_evictable_bytes"] + spill_limit - stats["spilled_bytes"]
    if size > capacity - max(stats["store_used_bytes"] - to_be_had, stats["store_pinned_bytes"]):
        store.create(size).discard()


def get(argv: list[str]) -> int:
    parser = node_parser("get", "Fetches a dataset or an object, and writes a copy of it.")
    parser.add_argument(
        "name",
        type=utf8,
        metavar="NAME",
        help="a dataset's name, an object's ref, or plasmid://JOB/KEY",
    )
    parser.add_argument(
        "-o",
        "--output",
        default="-",
        metavar="PATH",
        help="a file, a new directory, or s3://BUCKET/KEY; default: standard output",
    )
    args = parser.parse_args(argv)

    is_key = args.name.startswith(keys.SCHEME)
    ref = None if is_key or datasets.is_name(args.name) else _parse_ref(args.name)
    with plasmid.connect(args.socket) as store, ExitStack() as held:
        found = keys.find(store, args.name) if is_key else ref
        if isinstance(found, dict) and not args.output.startswith(S3):
            if args.output == "-":
                parser.error("keys are under this one: name a new directory for them with --output")
            _copy_tree(partial(keys.copy_to, store, found), Path(args.output))
            return 0
        if isinstance(found, plasmid.Ref):
            needs_name = is_key and args.output.startswith(S3) and args.output.endswith("/")
            name = args.name.rpartition("/")[2] if needs_name else ""
            _get_object(store, found, args.output + name)
            return 0
        with counter_progress("Fetching", store, "received_bytes"):
            dataset = held.enter_context(datasets.open(store, args.name))
        dataset._only_read()
        if args.output.startswith(S3):
            with signals_as_interrupts(), progress("Uploading", None, moved_bytes):
                dataset._copy_to(args.output)
            return 0
        try:
            file = held.enter_context(dataset.open())
        except IsADirectoryError:
            if args.output == "-":
                parser.error("this is a directory: name a new directory for it with --output")
            _copy_tree(dataset._copy_to, Path(args.output))
        else:
            _get_file(file.fileno(), args.output)
    return 0


def _parse_ref(text: str) -> plasmid.Ref:
    try:
        return plasmid.Ref.parse(text)
    except plasmid.InvalidArgument as error:
        raise plasmid.InvalidArgument(f"not the name of a dataset, and {error}") from None


def _get_object(store: plasmid.Store, ref: plasmid.Ref, path: str) -> None:
    with progress("Fetching", ref.size, lambda: store.arrived_bytes(ref)):
        view = store.get(ref)
    if path.startswith(S3):
        with view, signals_as_interrupts(), progress("Uploading", ref.size, moved_bytes):
            return upload(view, path)
    with view, _open_output(path) as file:
        write_all(file, view)


def _open_output(path: str, is_private: bool = False) -> AbstractContextManager[int]:
    return standard_stream(sys.stdout) if path == "-" else open_output(path, is_private=is_private)


def _get_file(original: int, path: str) -> None:
    """A new file gets the original's time and executable bit, and is writable."""
    is_new = path != "-" and not os.path.exists(path)
    status = os.fstat(original)
    with _open_output(path, is_private=not status.st_mode & stat.S_IROTH) as copy:
        for chunk in chunks_of(original):
            write_all(copy, chunk)
        if is_new:
            mode = os.fstat(copy).st_mode
            wanted = mode | (mode & 0o444) >> 2 if status.st_mode & stat.S_IXUSR else mode
            if wanted != mode:
                os.fchmod(copy, wanted)
            os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))


def _copy_tree(copy_to: Callable[[Path], None], path: Path) -> None:
    """The directory appears whole, or not at all."""
    if os.path.lexists(path):
        raise plasmid.InvalidArgument(f"{path} exists: a directory needs a new place")
    with staged(path) as root:
        copy_to(root)


def free(argv: list[str]) -> int:
    parser = node_parser(
        "free", "Removes every copy of datasets that were put, or of objects, whoever owns them."
    )
    parser.add_argument(
        "names",
        nargs="+",
        type=utf8,
        metavar="NAME",
        help="or an object's ref, or plasmid://JOB/KEY",
    )
    args = parser.parse_args(argv)

    urls = [text for text in args.names if text.startswith(keys.SCHEME)]
    refs = [
        _parse_ref(it)
        for it in args.names
        if not (datasets.is_name(it) or it.startswith(keys.SCHEME))
    ]
    with plasmid.connect(args.socket) as store:
        for url in urls:
            found = keys.find(store, url)
            if isinstance(found, dict) and found.keys() != {""}:  # That is an empty directory.
                raise plasmid.InvalidArgument(f"{url} has keys under it: name each of them")
            refs.append(found[""] if isinstance(found, dict) else found)
        unknown = {name.lower() for name in args.names if seems_mistyped(name)}
        if unknown:
            unknown -= {listed["name"] for listed in datasets.ls(store)}
        for name in args.names:
            if datasets.is_name(name) and name.lower() not in unknown:
                datasets.free(store, name)
        store.free(refs)
    if unknown:
        raise plasmid.InvalidArgument(
            f"no dataset is called {' or '.join(sorted(unknown))}: is it mistyped?"
        )
    return 0


def ls(argv: list[str]) -> int:
    parser = node_parser("ls", "Lists the cluster's datasets, or a job's keys.")
    parser.add_argument(
        "url", nargs="?", type=utf8, metavar="plasmid://JOB/PREFIX", help="the keys that begin so"
    )
    parser.add_argument("--json", action="store_true", help="print JSON, with each copy's node")
    parser.add_argument(
        "--accept-loss", action="store_true", help="first free the datasets with no copy in reach"
    )
    args = parser.parse_args(argv)

    if args.url is not None and (args.accept_loss or not args.url.startswith(keys.SCHEME)):
        parser.error("keys are listed by plasmid://JOB/PREFIX, and without --accept-loss")
    with plasmid.connect(args.socket) as store:
        if args.url is not None:
            _print_keys(store.keys(*keys.parse_url(store, args.url)), args.json)
            return 0
        try:
            if args.accept_loss:
                accept_loss(store, lambda: datasets.ls(store))
            _print_datasets(datasets.ls(store), args.json)
        except (plasmid.NodeUnreachable, plasmid.ObjectLost) as error:
            if error.results is not None:
                _print_datasets(error.results, args.json)
            raise
    return 0


def _print_keys(found: dict[str, plasmid.Ref], as_json: bool) -> None:
    if as_json:
        rows = [{"key": key, "bytes": ref.size, "ref": str(ref)} for key, ref in found.items()]
        print(json.dumps(rows, indent=2))
    else:
        from plasmid.commands.top_screen import printable  # The other commands start without it.

        for key, ref in found.items():
            print(f"{format_size(ref.size):>10}  {printable(key)}")


def _print_datasets(listed: list[dict], as_json: bool) -> None:
    if as_json:
        print(json.dumps(listed, indent=2))
    else:
        from plasmid.commands.top_screen import dataset_table, printable

        for line in dataset_table(listed, sys.maxsize):
            print(printable("".join(text for text, _ in line)).rstrip())


def sweep(argv: list[str]) -> int:
    argparse.ArgumentParser(
        "plasmid sweep",
        description="Removes the datasets that this user's killed nodes have left in /dev/shm, "
        "except for those that commands are using. A node does the same when it starts. "
        "It also removes the copies of puts that killed programs have left in $TMPDIR.",
    ).parse_args(argv)
    sweep_datasets()
    return 0
