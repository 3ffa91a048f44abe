"""`plasmid put`, `get` and `free`: files and directories as objects that outlive the command."""

import os
import sys
import tempfile
from pathlib import Path
from typing import BinaryIO

import plasmid
from plasmid import files
from plasmid.commands.common import node_parser, progress
from plasmid.files.saving import CHUNK_BYTES, Saver, Source


def put(argv: list[str]) -> int:
    parser = node_parser(
        "put",
        "Saves a file in the store, or a directory as a bundle of files, and prints its ref. "
        "It lasts until `plasmid free`, or until this node stops.",
    )
    parser.add_argument("path", metavar="PATH", help="or - for standard input")
    parser.add_argument("--copies", type=int, default=1, metavar="K", help="keep it on K nodes")
    args = parser.parse_args(argv)

    source = Source("/dev/stdin" if args.path == "-" else args.path)
    with plasmid.connect(args.socket) as store:
        saver = Saver(store, copies=args.copies, detached=True)
        before = store.stats()["sent_bytes"]

        def saved_bytes() -> int:
            return saver.read_bytes + (args.copies > 1) * (store.stats()["sent_bytes"] - before)

        with progress("Saving", source.size * args.copies, saved_bytes):
            ref = saver.save_open(sys.stdin.buffer, "-") if args.path == "-" else saver.save(source)
        try:
            print(ref, flush=True)
        except OSError:
            files.free(store, ref)  # Nobody else could.
            raise
    return 0


def get(argv: list[str]) -> int:
    parser = node_parser("get", "Fetches an object from wherever it is, and writes its bytes.")
    parser.add_argument("ref", metavar="REF")
    parser.add_argument(
        "-o",
        "--output",
        default="-",
        metavar="PATH",
        help="a file, or for a bundle a new directory; default: standard output",
    )
    args = parser.parse_args(argv)

    ref = plasmid.Ref.parse(args.ref)
    if ref.kind == "bundle" and args.output == "-":
        parser.error("this is a bundle of files: name a new directory for it with --output")
    with plasmid.connect(args.socket) as store:
        if ref.kind == "bundle":
            _get_bundle(store, ref, Path(args.output))
        else:
            _get_file(store, ref, args.output)
    return 0


def free(argv: list[str]) -> int:
    parser = node_parser(
        "free", "Removes objects, whoever owns them. Every copy goes, and every file of a bundle."
    )
    parser.add_argument("refs", nargs="+", metavar="REF")
    args = parser.parse_args(argv)

    refs = [plasmid.Ref.parse(text) for text in args.refs]
    with plasmid.connect(args.socket) as store:
        files.free(store, refs)
    return 0


def _get_file(store: plasmid.Store, ref: plasmid.Ref, path: str) -> None:
    with progress("Fetching", ref.size, lambda: store.arrived_bytes(ref)):
        view = store.get(ref, verify=store.contains(ref))
    # Opened only now, so that a failed fetch leaves an existing file as it was.
    with view, _open_output(path) as file:
        done = 0
        with progress("Writing", len(view), lambda: done):
            while done < len(view):
                done += file.write(view[done : done + CHUNK_BYTES])


def _open_output(path: str) -> BinaryIO:
    return open(sys.stdout.fileno(), "wb", closefd=False) if path == "-" else open(path, "wb")


def _get_bundle(store: plasmid.Store, ref: plasmid.Ref, path: Path) -> None:
    """A file at a time, so that it need not fit in the store. The directory appears whole."""
    if os.path.lexists(path):
        raise plasmid.InvalidArgument(f"{path} exists: a bundle needs a new directory")
    bundle = files.Bundle.get(store, ref)
    with tempfile.TemporaryDirectory(prefix=".plasmid-", dir=path.parent) as partial:
        root = Path(partial, "bundle")
        root.mkdir()
        bundle.make_directories(root)
        for name, file in bundle.files.items():
            _get_file(store, file, str(root / name))
        root.rename(path)
