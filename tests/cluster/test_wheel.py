"""`make wheel` and `pip install .`, each into a clean environment."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from support import ROOT, run

RUNTIME = re.compile(r"ld-linux|lib(c|m|gcc_s|stdc\+\+)\.so")


def test_the_wheel_brings_the_package_the_command_and_their_libraries(scratch):
    venv = scratch / "venv"
    pip = [sys.executable, "-m", "pip", "--disable-pip-version-check", "--python", venv]
    for step in (
        ["make", "-C", ROOT, "--old-file=all", "wheel", f"DIST={scratch}"],
        [sys.executable, "-m", "venv", "--without-pip", venv],
        [*pip, "install", "--no-index", "--find-links", scratch, "plasmid"],
    ):
        done = run(*step)
        assert done.returncode == 0, done.stdout + done.stderr
    assert_stands_alone(venv)


@pytest.mark.soak
@pytest.mark.timeout(3600)
def test_pip_builds_the_same_from_the_source(scratch):
    venv = scratch / "venv"
    subprocess.run([sys.executable, "-m", "venv", venv], check=True)
    subprocess.run([venv / "bin/pip", "install", "--quiet", ROOT], check=True)
    assert_stands_alone(venv)


def assert_stands_alone(venv: Path) -> None:
    (module,) = venv.rglob("_native*.so")
    for native in (venv / "bin/plasmid", module):
        needed = re.findall(r"(\S+) => (\S+)", run("ldd", native).stdout)
        carried = [Path(path).resolve() for name, path in needed if not RUNTIME.match(name)]
        assert carried and all(path.is_relative_to(venv) for path in carried), needed

    script = """
        trap 'plasmid down' EXIT
        plasmid up --nodes 2 --store 8MiB >&2
        readlink /proc/$(head -n 1 state/plasmid-cluster/processes | cut -d ' ' -f 1)/exe
        plasmid run --input greeting=$(echo hello | plasmid put -) -- cat {greeting}
        python -c 'import plasmid; print(plasmid.__file__)'
    """
    clean = {"PATH": f"{venv}/bin:/usr/bin:/bin", "PLASMID_STATE_DIR": f"{venv}/state"}
    done = run("sh", "-ec", script, env=clean, cwd=venv)
    expected = [f"{venv}/bin/plasmid", "hello", f"{module.parent}/__init__.py"]
    assert done.stdout.splitlines()[:3] == expected, done.stderr

    bench = run("plasmid", "bench", "job", env=clean)
    assert bench.returncode == 1 and "In a checkout, run `make`" in bench.stderr
