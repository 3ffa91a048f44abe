"""Shows that the simulator's checks can fail: plants bugs one at a time, in a copy of the source.

The bugs are in tests/sim/planted_bugs.toml. Fails if one goes uncaught, or if a seed of the
default mix fails with nothing planted.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "build" / "planted"
BUGS = tomllib.loads((ROOT / "tests" / "sim" / "planted_bugs.toml").read_text())
SEEDS = 10_000
SEEDS_OF_A_KIND = 1000
# A plant changes what every seed does, so one failure might be some other, rare bug. It takes so
# many, and as many again for each seed that fails the same check anyway.
ENOUGH_FAILURES = 3


def copy_source() -> None:
    for name in ("cmake", "include", "src", "tests"):
        shutil.rmtree(COPY / name, ignore_errors=True)
        shutil.copytree(ROOT / name, COPY / name, copy_function=shutil.copyfile)
    for name in ("CMakeLists.txt", "CMakePresets.json"):
        shutil.copyfile(ROOT / name, COPY / name)
    options = ["-DPLASMID_TESTS=ON", "-DPLASMID_WERROR=OFF", "-DCMAKE_CXX_FLAGS_RELWITHDEBINFO=-O1"]
    subprocess.run(
        ["cmake", "--preset", "release", *options], cwd=COPY, check=True, stdout=subprocess.DEVNULL
    )


def simulate(kind: str | None, jobs: int, most_failures: int) -> dict[int, str]:
    """Gives the seeds that fail, in order, each with the check that it fails."""
    build = COPY / "build" / "release"
    built = subprocess.run(
        ["cmake", "--build", build, "--parallel", str(jobs), "--target", "simulate"],
        capture_output=True,
        text=True,
    )
    if built.returncode != 0:
        sys.exit(built.stdout)
    options = [f"--kind={kind}", f"--seeds={SEEDS_OF_A_KIND}"] if kind else [f"--seeds={SEEDS}"]
    options += [f"--jobs={jobs}", f"--most-failures={most_failures}"]
    output = subprocess.run([build / "simulate", *options], capture_output=True, text=True).stdout
    failures = re.findall(r"^seed (\d+): \[(.*?)\]", output, re.MULTILINE)
    return dict(sorted((int(seed), check) for seed, check in failures))


def with_bug(name: str, source: str) -> str:
    bug = BUGS[name]
    for edit in (bug, *bug.get("also", [])):
        if source.count(edit["sound"]) != 1:
            raise LookupError(f"{name} no longer applies to {bug['file']}")
        source = source.replace(edit["sound"], edit["planted"])
    return source


def describe(failures: dict[int, str]) -> str:
    checks = ", ".join(dict.fromkeys(failures.values()))
    return f"{checks} at seeds {', '.join(map(str, failures))}" if failures else "no failure"


def is_caught(name: str, jobs: int, failing_anyway: dict[int, str]) -> bool:
    path = COPY / BUGS[name]["file"]
    sound = path.read_text()
    path.write_text(with_bug(name, sound))
    failures = simulate(BUGS[name].get("kind"), jobs, SEEDS if failing_anyway else ENOUGH_FAILURES)
    path.write_text(sound)
    rise = Counter(failures.values())
    rise.subtract(list(failing_anyway.values()) * ENOUGH_FAILURES)
    new = [(seed, check) for seed, check in failures.items() if rise[check] > 0][:ENOUGH_FAILURES]
    caught = (+rise).total() >= ENOUGH_FAILURES
    print(f"{name}: {'' if caught else 'NOT CAUGHT, '}{describe(dict(new))}", flush=True)
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS), help="default: all")
    parser.add_argument("--jobs", type=int, default=2)
    args = parser.parse_args()
    copy_source()
    kinds = {name: BUGS[name].get("kind") for name in args.names}
    failing_anyway = {}
    for kind in dict.fromkeys(kinds.values()):
        failing_anyway[kind] = simulate(kind, args.jobs, SEEDS)
        print(
            f"nothing planted in {kind or 'any kind'}: {describe(failing_anyway[kind])}", flush=True
        )
    caught = [is_caught(name, args.jobs, failing_anyway[kind]) for name, kind in kinds.items()]
    print(f"{sum(caught)} of {len(caught)} were caught")
    return 0 if all(caught) and not failing_anyway.get(None) else 1


if __name__ == "__main__":
    sys.exit(main())
