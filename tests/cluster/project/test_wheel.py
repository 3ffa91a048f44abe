"""`make wheel` and `pip install .`, each into a clean environment."""

import re
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

import plasmid
from support import MIB, ROOT, random_bytes, run

ON_EVERY_LINUX = r"ld-linux|lib(c|m|dl|rt|pthread|util|resolv|gcc_s)\.so"

pytestmark = pytest.mark.timeout(3600)  # Under `make test`, the wheel is already built.


def test_the_wheel_needs_only_glibc_2_28_and_agrees_with_this_build(scratch, monkeypatch):
    subprocess.run(["make", "-C", ROOT, "wheel", f"DIST={scratch}"], check=True)
    (wheel,) = scratch.glob("plasmid-*-manylinux_2_28_*.whl")
    assert_has_licences_and_no_benchmarks(wheel)
    venv = install(wheel, scratch / "venv")
    assert_stands_alone(venv, ON_EVERY_LINUX)
    for native in natives(venv):
        # A function that Zig's glibc 2.28 lacks still links into the module, but with no version.
        symbols = re.findall(r" U (\S+)", run("nm", "--dynamic", native).stdout)
        assert [name for name in symbols if not re.match(r"_?Py|.*@G", name)] == []
        assert max(map(int, re.findall(r"@GLIBC_2\.(\d+)", " ".join(symbols)))) <= 28

    # The wheel has another compiler and its own choice of checksum routine.
    monkeypatch.setenv("PLASMID_BINARY", str(venv / "bin/plasmid"))
    with plasmid.LocalCluster(2, store="16MiB", encrypt=True) as cluster:
        has_vaes = " vaes " in Path("/proc/cpuinfo").read_text()
        assert ("aes=vaes" in cluster.nodes[0].log.read_text()) == has_vaes
        buffers = [random_bytes(size) for size in (0, 100, 5000, 3 * MIB)]
        refs = cluster.connect(0).put_many(buffers)
        assert cluster.connect(1).get_many(refs, verify=True) == buffers

    # Its module has another C++ runtime, which must survive the end of a daemon thread.
    name = "test_exit_is_clean_with_views_drafts_and_daemon_threads"
    test = f"tests/cluster/objects/test_workers.py::{name}"
    monkeypatch.setenv("PYTHONPATH", str(natives(venv)[1].parents[1]))
    subprocess.run([sys.executable, "-m", "pytest", test], cwd=ROOT, check=True)


@pytest.mark.soak
def test_pip_builds_the_same_from_the_source(scratch):
    assert_stands_alone(install(ROOT, scratch / "venv"), rf"{ON_EVERY_LINUX}|libstdc\+\+")


def install(what: Path, venv: Path) -> Path:
    subprocess.run([sys.executable, "-m", "venv", venv], check=True)
    subprocess.run([venv / "bin/pip", "install", "--quiet", what], check=True)
    return venv


def natives(venv: Path) -> list[Path]:
    (module,) = venv.rglob("plasmid/_native*.so")
    return [venv / "bin/plasmid", module]


def assert_has_licences_and_no_benchmarks(wheel: Path) -> None:
    """Every library that the build installs from Debian is compiled into the wheel."""
    with zipfile.ZipFile(wheel) as archive:
        names = archive.namelist()
    packages = re.search(r"build_packages=\((.*?)\)", (ROOT / "tools/install.sh").read_text(), re.S)
    bundled = {*re.findall(r"(\S+)-dev\b", packages[1]), "nanobind", "libcxx"} - {"python3"}
    assert bundled <= {Path(name).stem for name in names if "/licenses/bundled/" in name}
    assert not [name for name in names if "bench" in name]


def assert_stands_alone(venv: Path, system_libraries: str) -> None:
    for native in natives(venv):
        needed = re.findall(r"NEEDED +(\S+)", run("objdump", "--private-headers", native).stdout)
        assert needed and all(re.match(system_libraries, name) for name in needed), needed

    script = """
        trap 'plasmid down' EXIT
        plasmid up --nodes 2 --store 8MiB >&2
        plasmid status >&2
        readlink /proc/$(head -n 1 state/plasmid-cluster/processes | cut -d ' ' -f 1)/exe
        plasmid run --input greeting=$(echo hello | plasmid put -) -- cat {greeting}
        python -c 'import plasmid; print(plasmid.__file__)'
    """
    clean = {"PATH": f"{venv}/bin:/usr/bin:/bin", "PLASMID_STATE_DIR": f"{venv}/state"}
    done = run("sh", "-ec", script, env=clean, cwd=venv)
    expected = [f"{venv}/bin/plasmid", "hello", f"{natives(venv)[1].parent}/__init__.py"]
    assert done.stdout.splitlines()[:3] == expected, done.stderr

    bench = run("plasmid", "bench", "job", env=clean)
    assert bench.returncode == 1 and "In a checkout, run `make`" in bench.stderr
