"""`python -m plasmid COMMAND`, which the native program runs for all but `plasmid node`."""

import importlib
import io
import os
import signal
import sys

from plasmid.commands.common import describe
from plasmid.errors import Error

# Each is a function from a command's arguments to its exit status.
COMMANDS = {
    "up": ("plasmid.commands.updown", "up"),
    "down": ("plasmid.commands.updown", "down"),
    "slurm": ("plasmid.commands.slurm", "slurm"),
    "status": ("plasmid.commands.top", "status"),
    "top": ("plasmid.commands.top", "top"),
    "put": ("plasmid.commands.datasets", "put"),
    "get": ("plasmid.commands.datasets", "get"),
    "free": ("plasmid.commands.datasets", "free"),
    "ls": ("plasmid.commands.datasets", "ls"),
    "sweep": ("plasmid.commands.datasets", "sweep"),
    "run": ("plasmid.commands.run", "run"),
    "jobs": ("plasmid.commands.jobs", "jobs"),
    "save": ("plasmid.commands.saves", "save"),
    "load": ("plasmid.commands.saves", "load"),
    "drain": ("plasmid.commands.drain", "drain"),
    "stop": ("plasmid.commands.stop", "stop"),
    "remove": ("plasmid.commands.remove", "remove"),
    "bench": ("plasmid_bench", "main"),
}

_NO_BENCHMARKS = (
    "the benchmarks come with Plasmid's source, not with the wheel. "
    "In a checkout, run `make` and then `.venv/bin/plasmid bench`"
)


def _occupy_standard_descriptors() -> None:
    """Or a file that the command writes could take the number of a closed one, and its messages."""
    while (descriptor := os.open(os.devnull, os.O_PATH)) <= 2:
        pass
    os.close(descriptor)


def main(argv: list[str]) -> int:
    _occupy_standard_descriptors()
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.errors == "strict":
        # The locale may lack a label's characters, or those of a bar, which must keep its width.
        draws = argv[:1] in (["status"], ["top"])
        sys.stdout.reconfigure(errors="replace" if draws else "backslashreplace")
    try:
        if not argv or argv[0] not in COMMANDS:
            from plasmid.machine import native_binary  # The others would wait for its imports.

            os.execv(native_binary(), ["plasmid", *argv])
        module, function = COMMANDS[argv[0]]
        return getattr(importlib.import_module(module), function)(argv[1:])
    except BrokenPipeError:  # As in `plasmid status | head`. Flushing at exit would fail again.
        os._exit(128 + signal.SIGPIPE)
    except (Error, OSError) as error:
        print(f"{' '.join(['plasmid', *argv[:1]])}: {describe(error)}", file=sys.stderr)
        return 1
    except ModuleNotFoundError as error:
        if error.name != "plasmid_bench":
            raise
        print(f"plasmid bench: {_NO_BENCHMARKS}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
