"""The record: a directory of files with one JSON event a line. See README.md."""

import json
import os
from collections.abc import Iterator
from pathlib import Path


class Recorder:
    """Unbuffered, so that a process killed at any moment has recorded all that it began."""

    def __init__(self, directory: Path, name: str) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND
        self._file = os.open(directory / f"{name}.jsonl", flags, 0o644)

    def write(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, **fields}, separators=(",", ":"))
        os.write(self._file, f"{line}\n".encode())


def read(directory: Path) -> Iterator[dict]:
    """Every event under the directory, those of one file in order."""
    for path in sorted(directory.rglob("*.jsonl")):
        with path.open() as lines:
            # A kill can cut the last line short.
            yield from (json.loads(line) for line in lines if line.endswith("\n"))
