"""`plasmid put`, `get` and `free`: files as objects that outlive the command."""

import io
import os
import stat
import sys
from typing import BinaryIO

import plasmid
from plasmid.commands.common import node_parser, progress

CHUNK_BYTES = 16 << 20


def put(argv: list[str]) -> int:
    parser = node_parser(
        "put",
        "Saves a file in the store, and prints its ref. "
        "The object lasts until `plasmid free`, or until this node stops.",
    )
    parser.add_argument("file", metavar="FILE", help="or - for standard input")
    parser.add_argument("--copies", type=int, default=1, metavar="K", help="keep it on K nodes")
    args = parser.parse_args(argv)

    with _open(args.file, "rb", sys.stdin) as file, plasmid.connect(args.socket) as store:
        source, size = _measured(file)
        with store.create(size, copies=args.copies, detached=True) as draft:
            _read_into(draft.buffer, source, args.file)
            before = store.stats()["sent_bytes"]
            to_send = size * (args.copies - 1)
            if to_send > 0:
                with progress("Copying", to_send, lambda: store.stats()["sent_bytes"] - before):
                    draft.seal()
        try:
            print(draft.ref, flush=True)
        except OSError:
            store.free(draft.ref)  # Nobody else could.
            raise
    return 0


def get(argv: list[str]) -> int:
    parser = node_parser("get", "Fetches an object from wherever it is, and writes its bytes.")
    parser.add_argument("ref", metavar="REF")
    parser.add_argument(
        "-o", "--output", default="-", metavar="FILE", help="default: standard output"
    )
    args = parser.parse_args(argv)

    ref = plasmid.Ref.parse(args.ref)
    with plasmid.connect(args.socket) as store:
        with progress("Fetching", ref.size, lambda: store.arrived_bytes(ref)):
            view = store.get(ref, verify=store.contains(ref))
        # Opened only now, so that a failed fetch leaves an existing file as it was.
        with view, _open(args.output, "wb", sys.stdout) as file:
            _write(view, file)
    return 0


def free(argv: list[str]) -> int:
    parser = node_parser("free", "Ends objects, whoever owns them. Every copy goes.")
    parser.add_argument("refs", nargs="+", metavar="REF")
    args = parser.parse_args(argv)

    refs = [plasmid.Ref.parse(text) for text in args.refs]
    with plasmid.connect(args.socket) as store:
        store.free(refs)
    return 0


def _open(path: str, mode: str, standard: io.TextIOBase) -> BinaryIO:
    return open(standard.fileno(), mode, closefd=False) if path == "-" else open(path, mode)


def _measured(file: BinaryIO) -> tuple[BinaryIO, int]:
    """A pipe, or a file in /proc, has no size until it has been read."""
    status = os.fstat(file.fileno())
    if stat.S_ISREG(status.st_mode) and status.st_blocks > 0:
        return file, status.st_size - file.tell()
    content = file.read()
    return io.BytesIO(content), len(content)


def _read_into(buffer: memoryview, file: BinaryIO, name: str) -> None:
    done = 0
    with progress("Reading", len(buffer), lambda: done):
        while count := file.readinto(buffer[done : done + CHUNK_BYTES]):
            done += count
    if done < len(buffer) or file.read(1):
        raise plasmid.InvalidArgument(f"{name} changed size while it was being read")


def _write(view: memoryview, file: BinaryIO) -> None:
    done = 0
    with progress("Writing", len(view), lambda: done):
        while done < len(view):
            done += file.write(view[done : done + CHUNK_BYTES])
