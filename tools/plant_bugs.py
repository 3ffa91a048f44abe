"""Shows that the simulator's checks can fail: plants bugs one at a time, in a copy of the source.

The bugs are in tests/sim/planted_bugs.toml. Fails if one goes uncaught, or no longer applies.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "build" / "planted"
SEEDS = 5000


def copy_source() -> None:
    for name in ("cmake", "include", "src", "tests"):
        shutil.rmtree(COPY / name, ignore_errors=True)
        shutil.copytree(ROOT / name, COPY / name, copy_function=shutil.copyfile)
    for name in ("CMakeLists.txt", "CMakePresets.json"):
        shutil.copyfile(ROOT / name, COPY / name)
    options = ["-DPLASMID_TESTS=ON", "-DPLASMID_WERROR=OFF"]
    subprocess.run(
        ["cmake", "--preset", "release", *options], cwd=COPY, check=True, stdout=subprocess.DEVNULL
    )


def first_failure(jobs: int) -> str | None:
    build = COPY / "build" / "release"
    built = subprocess.run(
        ["cmake", "--build", build, "--parallel", str(jobs), "--target", "simulate"],
        capture_output=True,
        text=True,
    )
    if built.returncode != 0:
        sys.exit(built.stdout)
    options = [f"--seeds={SEEDS}", f"--jobs={jobs}", "--most-failures=1"]
    output = subprocess.run([build / "simulate", *options], capture_output=True, text=True).stdout
    failures = re.findall(r"^seed (\d+): (\[.*?\])", output, re.MULTILINE)
    if not failures:
        return None
    seed, check = min(failures, key=lambda failure: int(failure[0]))
    return f"{check} at seed {seed}"


def is_caught(name: str, bug: dict[str, str], jobs: int) -> bool:
    path = COPY / bug["file"]
    sound = path.read_text()
    if sound.count(bug["sound"]) != 1:
        print(f"{name}: NO LONGER APPLIES to {bug['file']}", flush=True)
        return False
    path.write_text(sound.replace(bug["sound"], bug["planted"]))
    failure = first_failure(jobs)
    path.write_text(sound)
    print(f"{name}: {failure or f'NOT CAUGHT in {SEEDS} seeds'}", flush=True)
    return failure is not None


def main() -> int:
    bugs = tomllib.loads((ROOT / "tests" / "sim" / "planted_bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(bugs), help="default: all")
    parser.add_argument("--jobs", type=int, default=2)
    args = parser.parse_args()
    copy_source()
    if failure := first_failure(args.jobs):
        sys.exit(f"nothing is planted, and yet: {failure}")
    caught = [is_caught(name, bugs[name], args.jobs) for name in args.names]
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
