"""What the commands that talk to one node share."""

import argparse
import contextlib
import itertools
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence

from plasmid import Store
from plasmid._native import format_size, parse_duration, put_datasets
from plasmid.errors import Error, ObjectLost, escaped

# A short job shows nothing, and a log gets fewer lines than a terminal.
FIRST_REPORT_SECONDS = 1
TERMINAL_SECONDS = 0.2
LOG_SECONDS = 5

MOST_COPIES = 255  # As wire::kMostCopies.


def node_parser(command: str, description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(f"plasmid {command}", description=description)
    parser.add_argument(
        "--socket",
        metavar="PATH",
        help="a node's socket; default: $PLASMID_SOCKET, or the first node of `plasmid up`",
    )
    return parser


def describe(error: Exception) -> str:
    if isinstance(error, OSError) and error.filename:
        return escaped(f"{error.filename}: {error.strerror}")
    return str(error)


def utf8(text: str) -> str:
    """An argument that the library takes as text. The command line may have any bytes."""
    try:
        text.encode()
    except UnicodeEncodeError:
        raise argparse.ArgumentTypeError(f"{os.fsencode(text)!r} is not UTF-8") from None
    return text


def copy_count(text: str) -> int:
    with contextlib.suppress(ValueError):
        if 1 <= (count := int(text)) <= MOST_COPIES:
            return count
    raise argparse.ArgumentTypeError(f"{text!r} is not a number from 1 to {MOST_COPIES}")


def duration(text: str) -> float:
    """An option's seconds, written as for a node: 60, 60s or 1m."""
    try:
        return parse_duration(text)
    except Error as error:
        raise argparse.ArgumentTypeError(str(error)) from None


@contextlib.contextmanager
def progress(label: str, total: int | None, done: Callable[[], int]) -> Iterator[None]:
    """While the block runs, shows on standard error how many of `total` bytes are `done()`."""
    finished = threading.Event()
    reporter = threading.Thread(target=_report, args=(label, total, done, finished), daemon=True)
    reporter.start()
    try:
        yield
    finally:
        finished.set()
        reporter.join(TERMINAL_SECONDS)  # It may be waiting for a node that does not answer.


def put_into(
    saved: list[str],
    store: Store,
    paths: list[str],
    copies: int | None,
    label: bytes = b"",
    labels: Sequence[str] = (),
) -> None:
    """Puts all these datasets or none, and adds their names to `saved`.

    No line of Python runs between the put's return and their entry there, so no signal's exception
    can come between them.
    """
    put = itertools.starmap(put_datasets, [(store, paths, copies, label, None, labels)])
    saved.extend(itertools.chain.from_iterable(put))


def _report(
    label: str, total: int | None, done: Callable[[], int], finished: threading.Event
) -> None:
    started = time.monotonic()
    if finished.wait(FIRST_REPORT_SECONDS):
        return
    from tqdm import tqdm  # Most commands have ended by now, and need not load it.

    def counted() -> int:
        return max(0, done() if total is None else min(done(), total))

    shape = "{desc} |{bar}| {remaining} left" if total else "{desc}"
    with (
        contextlib.suppress(Error),  # The command itself will meet it too.
        tqdm(total=total, initial=counted(), bar_format=shape, leave=False, disable=None) as bar,
    ):
        while not finished.is_set():
            count = counted()
            line = f"{label}: {format_size(count)}"
            if total is not None:
                line += f" of {format_size(total)} ({count / max(total, 1):.0%})"
            line += f", {format_size(int(count / (time.monotonic() - started)))}/s"
            if bar.disable:  # Standard error is not a terminal.
                print(line, file=sys.stderr, flush=True)
            else:
                bar.update(count - bar.n)
                bar.set_description_str(line)
            finished.wait(LOG_SECONDS if bar.disable else TERMINAL_SECONDS)


def accept_loss(store: Store, listing: Callable[[], object]) -> None:
    """Frees what a listing finds lost."""
    try:
        listing()
    except ObjectLost as error:
        store.free(error.lost)
        print(f"Accepted: {str(error).rpartition(';')[0]}.", file=sys.stderr)
