"""Shows that the simulator's checks can fail: runs it with one bug planted at a time.

The bugs are in tests/sim/planted_bugs.toml. Fails if one goes uncaught, or if a seed of the
default mix fails with nothing planted. Run `make build-tests` first: only the objects that a bug
changes are compiled, and the rest are those of build/release.
"""

import argparse
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BUILD = ROOT / "build" / "release"
BUGS = tomllib.loads((ROOT / "tests" / "sim" / "planted_bugs.toml").read_text())
SEEDS = 10_000
SEEDS_OF_A_KIND = 1000
# A plant changes what every seed does, so one failure might be some other, rare bug. It takes so
# many, and as many again for each seed that fails the same check anyway.
ENOUGH_FAILURES = 3

Failures = dict[int, str]  # For each seed that fails, the check.


def with_bug(name: str, source: str) -> str:
    bug = BUGS[name]
    for edit in (bug, *bug.get("also", [])):
        if source.count(edit["sound"]) != 1:
            raise LookupError(f"{name} no longer applies to {bug['file']}")
        source = source.replace(edit["sound"], edit["planted"])
    return source


def run(*command: str | Path) -> str:
    ran = subprocess.run(command, cwd=BUILD, capture_output=True, text=True)
    if ran.returncode != 0:
        raise RuntimeError(ran.stdout + ran.stderr)
    return ran.stdout


class Recipe:
    """How Ninja builds the simulator."""

    def __init__(self) -> None:
        *steps, link = map(shlex.split, run("ninja", "-t", "commands", "simulate").splitlines())
        self.link = [word for word in link if word not in (":", "&&")]
        self.compiles = {step[step.index("-o") + 1]: step for step in steps if "-MF" in step}
        self.inputs = {
            unit: {(BUILD / word).resolve() for word in run("ninja", "-t", "deps", unit).split()}
            for unit in self.compiles
        }

    def build(self, name: str, folder: Path) -> Path:
        """Makes a simulator in `folder`, where the planted file hides the sound one."""
        sound, planted = ROOT / BUGS[name]["file"], folder / BUGS[name]["file"]
        planted.parent.mkdir(parents=True, exist_ok=True)
        planted.write_text(with_bug(name, sound.read_text()))
        objects: dict[str, Path] = {}
        for unit, (*compiler, unity_source) in self.compiles.items():
            if sound not in self.inputs[unit]:
                continue
            source = folder / f"{len(objects)}.cc"
            source.write_text((BUILD / unity_source).read_text().replace(str(sound), str(planted)))
            objects[unit] = source.with_suffix(".o")
            options = ["-iquote", str(folder / "src"), "-O0", "-g0", "-w"]
            run(*compiler[: compiler.index("-MD")], *options, "-o", objects[unit], "-c", source)
        # The linker keeps the first copy of an inline function, so optimized objects come first.
        # It takes from a library only what is still missing, so libraries come last.
        link = [word for word in self.link if word not in objects]
        output = link.index("-o")
        run(*link[:output], *objects.values(), "-o", folder / "simulate", *link[output + 2 :])
        return folder / "simulate"


def simulate(program: Path, kind: str | None, jobs: int) -> Iterator[tuple[int, str]]:
    """Yields each seed that fails, with its check. Closing the iterator ends the run."""
    options = [f"--kind={kind}", f"--seeds={SEEDS_OF_A_KIND}"] if kind else [f"--seeds={SEEDS}"]
    options += [f"--jobs={jobs}", f"--most-failures={SEEDS}"]
    with subprocess.Popen(
        [program, *options],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        process_group=0,
    ) as simulator:
        try:
            for line in simulator.stdout or ():
                if failure := re.match(r"seed (\d+): \[(.*?)\]", line):
                    yield int(failure[1]), failure[2]
        finally:
            os.killpg(simulator.pid, signal.SIGKILL)


def describe(failures: Failures) -> str:
    checks = ", ".join(dict.fromkeys(failures.values()))
    return f"{checks} at seeds {', '.join(map(str, failures))}" if failures else "no failure"


def is_caught(name: str, recipe: Recipe, failing_anyway: Failures) -> bool:
    folder = ROOT / "build" / "planted" / name
    excused = Counter(list(failing_anyway.values()) * ENOUGH_FAILURES)
    new: Failures = {}
    for seed, check in simulate(recipe.build(name, folder), BUGS[name].get("kind"), jobs=1):
        excused[check] -= 1
        if excused[check] < 0:
            new[seed] = check
        if len(new) == ENOUGH_FAILURES:
            break
    shutil.rmtree(folder)
    caught = len(new) == ENOUGH_FAILURES
    print(f"{name}: {'' if caught else 'NOT CAUGHT, '}{describe(new)}", flush=True)
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS), help="default: all")
    parser.add_argument("--jobs", type=int, default=2)
    args = parser.parse_args()
    run("ninja", f"-j{args.jobs}", "simulate")
    recipe = Recipe()
    kinds = {name: BUGS[name].get("kind") for name in args.names}
    anyway = {}
    for kind in dict.fromkeys(kinds.values()):
        anyway[kind] = dict(simulate(BUILD / "simulate", kind, args.jobs))
        print(f"nothing planted in {kind or 'any kind'}: {describe(anyway[kind])}", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        caught = list(pool.map(lambda name: is_caught(name, recipe, anyway[kinds[name]]), kinds))
    print(f"{sum(caught)} of {len(caught)} were caught")
    return 0 if all(caught) and not anyway.get(None) else 1


if __name__ == "__main__":
    sys.exit(main())
