"""Shows that the simulator's checks can fail: plants bugs one at a time, in a copy of the source.

The bugs are in tests/sim/planted_bugs.toml. Fails if one goes uncaught, or if a seed fails with
nothing planted.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "build" / "planted"
BUGS = tomllib.loads((ROOT / "tests" / "sim" / "planted_bugs.toml").read_text())
SEEDS = 10_000
SEEDS_OF_A_KIND = 500
# A plant changes what every seed does, so one failure might be some other, rare bug.
ENOUGH_FAILURES = 3


class Trial(NamedTuple):
    kind: str | None  # Of seeds. None for the usual mix.
    check: str  # How the failures that count begin.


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


def trial_of(name: str) -> Trial:
    return Trial(BUGS[name].get("kind"), BUGS[name].get("check", ""))


def simulate(trial: Trial, jobs: int, most_failures: int) -> dict[int, str]:
    """Gives the seeds that fail, in order, each with the check that it fails."""
    build = COPY / "build" / "release"
    built = subprocess.run(
        ["cmake", "--build", build, "--parallel", str(jobs), "--target", "simulate"],
        capture_output=True,
        text=True,
    )
    if built.returncode != 0:
        sys.exit(built.stdout)
    options = [f"--jobs={jobs}", f"--most-failures={SEEDS if trial.check else most_failures}"]
    options.append(f"--seeds={SEEDS_OF_A_KIND if trial.kind else SEEDS}")
    options.append(f"--kind={trial.kind or 'ordinary'}")
    output = subprocess.run([build / "simulate", *options], capture_output=True, text=True).stdout
    failure = rf"^seed (\d+): (?={re.escape(trial.check)})\[(.*?)\]"
    failures = re.findall(failure, output, re.MULTILINE)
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
    failures = simulate(trial_of(name), jobs, ENOUGH_FAILURES + len(failing_anyway))
    path.write_text(sound)
    new = [item for item in failures.items() if item[0] not in failing_anyway][:ENOUGH_FAILURES]
    caught = len(new) == ENOUGH_FAILURES
    print(f"{name}: {'' if caught else 'NOT CAUGHT, '}{describe(dict(new))}", flush=True)
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS), help="default: all")
    parser.add_argument("--jobs", type=int, default=2)
    args = parser.parse_args()
    copy_source()
    failing_anyway = {}
    for trial in dict.fromkeys(map(trial_of, args.names)):
        failing_anyway[trial] = simulate(trial, args.jobs, SEEDS)
        found = describe(failing_anyway[trial])
        print(f"nothing planted, in {trial.kind or 'the usual'} seeds: {found}", flush=True)
    caught = [is_caught(name, args.jobs, failing_anyway[trial_of(name)]) for name in args.names]
    print(f"{sum(caught)} of {len(caught)} were caught")
    return 0 if all(caught) and not any(failing_anyway.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
