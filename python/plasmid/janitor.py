"""Removes a directory even if this process is killed."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

# Removes the directory $0 when its input has a line, or ends. If something else has removed it,
# another user may have taken its name.
_SCRIPT = (
    'trap "" HUP INT TERM; read -r _; [ -O "$0" ] && [ ! -L "$0" ] || exit; '
    'chmod -R u+w "$0" 2>/dev/null; exec rm -rf -- "$0"'
)


@contextlib.contextmanager
def janitor(directory: str | os.PathLike) -> Iterator[None]:
    """A small shell that removes `directory` when the block ends, or when this process dies.

    In a session of its own, it is spared when this process's whole group is killed.
    """
    shell = subprocess.Popen(
        ["/bin/sh", "-c", _SCRIPT, Path(directory).absolute()],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env={"PATH": os.defpath},
        cwd="/",
        start_new_session=True,
    )
    creator = os.getpid()
    try:
        yield
    finally:
        # A forked child comes here too, as it exits. And since it may hold the pipe open instead,
        # closing the pipe would not be enough.
        if os.getpid() == creator:
            shell.communicate(b"\n")
