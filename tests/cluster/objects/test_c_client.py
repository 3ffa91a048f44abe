"""The C interface, as outside programs meet it: installed, and found by pkg-config."""

import os
import re

import pytest

import plasmid
from support import ROOT, run


@pytest.fixture
def build(scratch, monkeypatch):
    run(
        "cmake",
        "--install",
        ROOT / "build/release",
        "--component=c",
        "--prefix",
        scratch,
        check=True,
    )
    libraries = next(scratch.rglob("libplasmid.so.1")).parent
    monkeypatch.setenv("PKG_CONFIG_PATH", str(libraries / "pkgconfig"))
    monkeypatch.setenv("LD_LIBRARY_PATH", str(libraries))
    monkeypatch.delenv("PLASMID_SOCKET", raising=False)

    def compile_with(*command, asks):
        flags = run("pkg-config", *asks, "plasmid", check=True).stdout.split()
        done = run(*command, "-o", scratch / "program", *flags)
        assert done.returncode == 0, done.stderr
        return scratch / "program"

    return compile_with


def test_a_c_program_shares_objects_jobs_and_keys_with_python(start_cluster, build):
    source = ROOT / "tests/cluster/objects/c_calls.c"
    declared = set(re.findall(r"(plasmid_\w+)\(", (ROOT / "c/plasmid.h").read_text()))
    assert declared <= set(re.findall(r"\w+", source.read_text()))
    strict = "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror"
    program = build("cc", *strict, source, asks=["--cflags", "--libs"])
    cluster = start_cluster(2, timeout="10m")
    store = cluster.connect(0)
    done = run(program, *(node.socket for node in cluster.nodes), store.put(b"GATTACA"))
    assert done.returncode == 0, done.stderr
    job_id, ref = done.stdout.split()
    (job,) = [job for job in store.jobs() if job.label == "cohort"]
    assert (job.id, job.copies, job.detached) == (job_id, 2, True)
    assert store.lookup(job, "s7/b") == plasmid.Ref.parse(ref)
    assert [store.get(ref) for ref in store.keys(job).values()] == [b"B", b"C"]


def test_the_library_exports_its_header_and_nothing_else():
    listing = run("nm", "-D", "--defined-only", ROOT / "build/release/c/libplasmid.so.1").stdout
    declared = set(re.findall(r"(plasmid_\w+)\(", (ROOT / "c/plasmid.h").read_text()))
    assert set(re.findall(r" [^A] (\w+)", listing)) == declared


def test_the_rust_example_reads_and_writes_keys(start_cluster, build):
    source = ROOT / "examples/rust/complement.rs"
    program = build("/usr/bin/rustc", "--edition=2021", source, asks=["--libs"])
    cluster = start_cluster(2, timeout="10m")
    store = cluster.connect(0)
    job = store.job("reads")
    environment = os.environ | {"PLASMID_SOCKET": str(cluster.nodes[1].socket)}
    for key, read, expected in ("r1", b"GATTAC-", b"NGTAATC"), ("empty", b"", b""):
        store.put(read, job=job, key=key)
        assert run(program, "reads", key, env=environment).returncode == 0
        assert store.get(store.lookup(job, f"{key}.rc", timeout=0)) == expected
    assert "0 jobs have" in run(program, "other", "r1", env=environment).stderr
