"""What the commands that talk to one node share."""

import argparse
import contextlib
import sys
import threading
import time
from collections.abc import Callable, Iterator

from plasmid._native import format_size
from plasmid.errors import Error

# A short job shows nothing, and a log gets fewer lines than a terminal.
FIRST_REPORT_SECONDS = 1
TERMINAL_SECONDS = 0.2
LOG_SECONDS = 5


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
        return f"{error.filename}: {error.strerror}"
    return str(error)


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


def _report(
    label: str, total: int | None, done: Callable[[], int], finished: threading.Event
) -> None:
    started = time.monotonic()
    terminal = sys.stderr.isatty()
    pause = FIRST_REPORT_SECONDS
    with contextlib.suppress(Error):  # The command itself will meet it too.
        while not finished.wait(pause):
            count = max(0, done() if total is None else min(done(), total))
            line = f"{label}: {format_size(count)}"
            if total is not None:
                line += f" of {format_size(total)} ({count / max(total, 1):.0%})"
            line += f", {format_size(int(count / (time.monotonic() - started)))}/s"
            print(line, end="\x1b[K\r" if terminal else "\n", file=sys.stderr, flush=True)
            pause = TERMINAL_SECONDS if terminal else LOG_SECONDS
    if terminal:
        print(end="\x1b[K", file=sys.stderr, flush=True)
