"""Runs clang-tidy on the product's sources, in parallel, skipping those that have passed before.

A source needs checking again exactly when the build has recompiled it, so its object file's age
stands for the source and every header that it includes.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CHECKED = (ROOT / "src", ROOT / "c", ROOT / "python")


def passes(entry: dict, build: Path) -> bool:
    """Checks one entry of the compilation database."""
    words = shlex.split(entry["command"])
    compiled = Path(entry["directory"], words[words.index("-o") + 1])
    passed = compiled.with_suffix(".tidy")
    changed = max(compiled.stat().st_mtime, (ROOT / ".clang-tidy").stat().st_mtime)
    if passed.exists() and passed.stat().st_mtime > changed:
        return True
    command = ["clang-tidy-19", "--quiet", f"-p={build}", "--extra-arg=-Wno-error", entry["file"]]
    run = subprocess.run(command, capture_output=True, text=True)
    if run.returncode != 0:
        print(run.stdout or run.stderr, flush=True)
        return False
    passed.touch()
    return True


def is_product(unit: Path) -> bool:
    """A unit that the build has generated includes the sources that it stands for."""
    included = re.findall(r'^#include "(/.*\.cc)"', unit.read_text(), re.MULTILINE)
    sources = [Path(source).resolve() for source in (unit, *included)]
    return any(source.is_relative_to(top) for source in sources for top in CHECKED)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="a build directory that is up to date")
    parser.add_argument("--jobs", type=int, default=2)
    args = parser.parse_args()
    entries = [
        entry
        for entry in json.loads((args.build / "compile_commands.json").read_text())
        if is_product(Path(entry["file"]))
    ]
    print(f"Checking {len(entries)} units with clang-tidy.", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        results = list(pool.map(lambda entry: passes(entry, args.build), entries))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
