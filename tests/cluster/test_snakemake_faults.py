"""The Snakemake plugin, when a node restarts or pauses."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import wait
from pathlib import Path

import pytest

from plasmid import datasets
from snakemake_storage_plugin_plasmid import StorageProvider
from support import PATIENCE_SECONDS, PROGRAM, frozen, run, wait_until, write_tree


def test_a_workflow_goes_on_after_its_node_has_restarted(start_cluster, scratch, monkeypatch):
    node = start_cluster(1, store="8MiB", timeout="10m").nodes[0]
    monkeypatch.setenv("PLASMID_SOCKET", node.socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    write_tree(scratch, {"regions": b"chr1"})
    (scratch / "Snakefile").write_text(f"""
rule second:
    input: storage.plasmid("{scratch}/regions"), "first"
    output: "second"
    shell: "cat {{input}} >{{output}}"

rule first:
    input: storage.plasmid("{scratch}/regions")
    output: "first"
    shell: "cat {{input}} >{{output}}; touch waiting; until test -e restarted; do sleep 0.01; done"
""")
    command = [Path(sys.executable).with_name("snakemake"), "--cores=1"]
    with subprocess.Popen(command, cwd=scratch) as workflow:
        try:
            wait_until((scratch / "waiting").exists, "the first rule runs")
            node.restart()
        finally:
            (scratch / "restarted").touch()
        assert workflow.wait(PATIENCE_SECONDS) == 0
    assert (scratch / "second").read_text() == "chr1chr1"


@contextlib.contextmanager
def long_job_running(scratch: Path, query: object) -> Iterator[Path]:
    """Gives the log. A short job with the same input is due once the file `open` exists."""
    (scratch / "Snakefile").write_text(f"""
rule long:
    input: storage.plasmid("{query}")
    output: "long"
    shell: "touch begun; until test -e end; do sleep 0.01; done; cat {{input}}/*/genome >long"

rule gate:
    output: touch("gate")
    shell: "until test -e open; do sleep 0.01; done"

rule short:
    input: storage.plasmid("{query}"), "gate"
    output: "short"
    run: shell("cat {{input[0]}}/*/genome >short")
""")
    command = [Path(sys.executable).with_name("snakemake"), "--cores=2", "long", "short"]
    log = scratch / "log"
    with log.open("w") as file, subprocess.Popen(command, cwd=scratch, stderr=file) as workflow:
        try:
            wait_until((scratch / "begun").exists, "the long rule runs")
            yield log
        finally:
            write_tree(scratch, {"open": b"", "end": b""})
        assert workflow.wait(PATIENCE_SECONDS) == 0


@pytest.mark.parametrize("case", ["restarted", "still down", "restarted and changed"])
def test_after_a_restart_a_job_waits_for_a_long_one_only_if_their_input_has_changed(
    start_cluster, scratch, monkeypatch, case
):
    node = start_cluster(1, store="8MiB", timeout="10m").nodes[0]
    monkeypatch.setenv("PLASMID_SOCKET", node.socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    genome = write_tree(scratch / "ref", {"chr1/genome": b"1"}) / "chr1/genome"
    is_changed = "changed" in case
    with long_job_running(scratch, scratch / "ref") as log:
        if is_changed:  # In nothing but its bytes.
            before = genome.stat()
            genome.write_bytes(b"2")
            os.utime(genome, ns=(before.st_atime_ns, before.st_mtime_ns))
        if case == "still down":
            node.kill()
            (scratch / "open").touch()
            wait_until(lambda: "waiting for" in log.read_text(), "the retrieval waits")
        node.restart()
        (scratch / "open").touch()
        wait_until(
            lambda: (scratch / "short").exists() or "has changed" in log.read_text(),
            "the short rule runs or waits",
        )
        assert (scratch / "short").exists() != is_changed
    assert (scratch / "long").read_text() == "1"
    assert (scratch / "short").read_text() == ("2" if is_changed else "1")


def test_a_put_has_not_changed_because_its_holder_is_silent(start_cluster, scratch, monkeypatch):
    cluster = start_cluster(2, store="8MiB", timeout=4)
    node, holder = cluster.nodes
    monkeypatch.setenv("PLASMID_SOCKET", node.socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    name = datasets.put(cluster.connect(1), write_tree(scratch / "ref", {"chr1/genome": b"1"}))
    with long_job_running(scratch, name) as log:
        with frozen(holder):
            node.restart()
            (scratch / "open").touch()
            wait_until(lambda: "waiting for" in log.read_text(), "the retrieval waits")
        assert "has changed" not in log.read_text()
        wait_until((scratch / "short").exists, "the short rule runs beside the long one")


def test_a_put_is_not_missing_while_its_holder_pauses(
    start_cluster, scratch, monkeypatch, background
):
    cluster = start_cluster(2, store="8MiB", timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    name = datasets.put(cluster.connect(1), write_tree(scratch, {"calls": b"chr1"}) / "calls")
    provider = StorageProvider(local_prefix=scratch / "storage", logger=None)
    with frozen(cluster.nodes[1]):
        size = background(provider.size_of, name)
        wait([size], timeout=3)  # A listing waits for two seconds.
    assert size.result(PATIENCE_SECONDS) == 4
    datasets.free(provider.store, name)
    assert provider.size_of("dataset-01" + "0" * 30) is None
    provider.store.close()


def test_a_rule_is_not_skipped_because_the_holder_of_its_put_is_silent(
    start_cluster, scratch, monkeypatch
):
    cluster = start_cluster(2, store="8MiB", timeout=4)
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    write_tree(scratch, {"index": b"index ", "reads": b"old", "aligned": b"index old"})
    name = datasets.put(cluster.connect(1), scratch / "index")
    (scratch / "Snakefile").write_text(f"""
rule align:
    input: storage.plasmid("{name}"), "reads"
    output: "aligned"
    shell: "cat {{input}} >{{output}}"
""")
    command = [Path(sys.executable).with_name("snakemake"), "--cores=1"]
    with frozen(cluster.nodes[1]):
        os.utime(scratch / "reads", (1000, 1000))
        finished = run(*command, cwd=scratch)
        (scratch / "reads").write_text("new")
        os.utime(scratch / "aligned", (2000, 2000))
        outdated = run(*command, cwd=scratch)
    assert finished.returncode == 0 and "Nothing to be done" in finished.stderr, finished.stderr
    assert outdated.returncode != 0 and "ObjectLost" in outdated.stderr, outdated.stderr


CLUSTER = [
    "--executor=cluster-generic",
    "--cluster-generic-submit-cmd=echo 1; sh >&2",
    "--jobs=1",
    "--seconds-between-status-checks=1",
]


@pytest.mark.parametrize("executor", [[], CLUSTER], ids=["local", "cluster"])
def test_touch_needs_no_put(start_cluster, scratch, monkeypatch, executor):
    monkeypatch.setenv("PLASMID_SOCKET", start_cluster(1, timeout="10m").nodes[0].socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    write_tree(scratch, {"reads": b"new", "aligned": b"old"})
    os.utime(scratch / "aligned", (1000, 1000))
    os.utime(scratch / "reads", (2000, 2000))
    (scratch / "Snakefile").write_text(f"""
rule align:
    input: storage.plasmid("dataset-01{"0" * 30}"), "reads"
    output: "aligned"
    resources: mem_mb=lambda wildcards, input: 100 + int(input.size_mb)
    shell: "cat {{input}} >{{output}}"
""")
    command = [Path(sys.executable).with_name("snakemake"), "--cores=1", *executor]
    touched = run(*command, "--touch", cwd=scratch)
    assert touched.returncode == 0, touched.stderr
    later = run(*command, cwd=scratch)
    assert later.returncode == 0 and "Nothing to be done" in later.stderr, later.stderr
    assert (scratch / "aligned").read_text() == "old"


@pytest.mark.xfail(reason="journal/bugs/snakemake-put-goes-under-a-cluster-job.md", strict=False)
def test_a_cluster_job_keeps_its_outputs_if_its_put_goes_while_it_is_queued(
    start_cluster, scratch, monkeypatch
):
    cluster = start_cluster(1, timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    write_tree(scratch, {"index": b"index", "aligned": b"old"})
    name = datasets.put(cluster.connect(), scratch / "index")
    (scratch / "Snakefile").write_text(f"""
rule align:
    input: storage.plasmid("{name}")
    output: "aligned"
    shell: "cat {{input}} >{{output}}"
""")
    done = run(
        Path(sys.executable).with_name("snakemake"),
        "--forceall",
        *CLUSTER,
        f"--cluster-generic-submit-cmd=echo 1; {PROGRAM} free {name} >&2; sh >&2",
        *["--shared-fs-usage", "persistence", "software-deployment", "input-output", "sources"],
        f"--remote-job-local-storage-prefix={scratch}/jobs",
        cwd=scratch,
    )
    assert done.returncode != 0 and "ObjectLost" in done.stderr, done.stderr
    assert (scratch / "aligned").exists()


@pytest.mark.xfail(reason="journal/bugs/snakemake-put-goes-under-a-cluster-job.md", strict=False)
def test_a_cluster_job_keeps_its_outputs_if_an_earlier_rule_frees_its_put(
    start_cluster, scratch, monkeypatch
):
    cluster = start_cluster(1, timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    write_tree(scratch, {"index": b"index", "aligned": b"old"})
    name = datasets.put(cluster.connect(), scratch / "index")
    (scratch / "Snakefile").write_text(f"""
rule align:
    input: storage.plasmid("{name}"), "freed"
    output: "aligned"
    shell: "cat {{input}} >{{output}}"

rule free:
    output: touch("freed")
    localrule: True
    shell: "{PROGRAM} free {name}"
""")
    done = run(
        Path(sys.executable).with_name("snakemake"),
        "--forceall",
        *CLUSTER,
        *["--shared-fs-usage", "persistence", "software-deployment", "input-output", "sources"],
        f"--remote-job-local-storage-prefix={scratch}/jobs",
        cwd=scratch,
    )
    assert done.returncode != 0 and "ObjectLost" in done.stderr, done.stderr
    assert (scratch / "aligned").exists()
