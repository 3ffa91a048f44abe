"""Counts the instructions that a process runs, which a busy machine does not change."""

import re
import shutil
import subprocess
from pathlib import Path

from plasmid_bench.report import BenchError


class Callgrind:
    """Put `prefix` before a command to have it counted. Files go to the given directory."""

    def __init__(self, directory: Path) -> None:
        if not shutil.which("valgrind"):
            raise BenchError("counting instructions needs callgrind: install valgrind")
        self._directory = directory
        self._pipes = f"--vgdb-prefix={directory}/vgdb"
        self.prefix = ["valgrind", "--tool=callgrind", "--quiet", self._pipes]
        self.prefix.append(f"--callgrind-out-file={directory}/counts")

    def take_count(self, pid: int) -> int:
        """The instructions that the process has run since the last call."""
        command = ["vgdb", self._pipes, f"--pid={pid}", "dump"]
        subprocess.run(command, check=True, capture_output=True)
        (dump,) = self._directory.glob("counts.*")
        count = re.search(r"^summary: (\d+)", dump.read_text(), re.MULTILINE)[1]
        dump.unlink()
        return int(count)
