"""The copies that Snakemake's rules are given unless links are asked for."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from plasmid import datasets
from support import PATIENCE_SECONDS, contents_of, run, wait_until, write_tree

SNAKEMAKE = [Path(sys.executable).with_name("snakemake"), "--cores=1"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="32MiB", timeout="10m", full_timeout=20)


@pytest.fixture
def work(cluster, scratch, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    (directory := scratch / "work").mkdir()
    return directory


def snakemake(work: Path, *options: str) -> None:
    done = run(*SNAKEMAKE, *options, cwd=work)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("action", ["shell: %s", "run: shell(%s)"])
def test_find_tar_and_cp_see_the_files_of_a_directory(work, here, scratch, action):
    calls = write_tree(scratch / "calls", tree := {"chr1.vcf": b"GATTACA"})
    script = "mkdir {output}; n=0; for d in {input[0]} {input.saved}; do n=$((n+1)); "
    script += "find $d -type f -exec cat {{}} + >{output}/found$n; cp -r $d {output}/copy$n; "
    script += "tar c $d | tar xO >{output}/packed$n; done; chmod -R u+w {output}"
    (work / "Snakefile").write_text(f"""
rule back_up:
    input: storage.plasmid("{calls}"), saved=storage.plasmid("{datasets.put(here, calls)}")
    output: directory("out")
    {action % repr(script)}
""")
    snakemake(work)
    for n in "12":
        assert [(work / f"out/{way}{n}").read_text() for way in ("found", "packed")] == 2 * [
            "GATTACA"
        ]
        assert not (copy := work / f"out/copy{n}").is_symlink() and contents_of(copy) == tree
    assert "Nothing to be done" in run(*SNAKEMAKE, cwd=work).stderr


def test_tar_sees_the_bytes_of_a_file(work):
    rule = """
rule back_up:
    input: storage.plasmid("calls")
    output: "packed"
    shell: "tar c {input} | tar xO >{output}"
"""
    snakemake(write_tree(work, {"Snakefile": rule.encode(), "calls": b"GATTACA"}))
    assert (work / "packed").read_text() == "GATTACA"


def test_a_copy_has_its_times_is_read_only_and_goes_with_its_workflow(work):
    rule = """
rule look:
    input: storage.plasmid("tools"), storage.plasmid("tools/bin/align")
    output: "seen"
    shell: "stat -c'%.4A %Y' {input[0]}/bin/align {input[1]} >seen; find {input} -perm /222 >>seen"
"""
    write_tree(work, {"Snakefile": rule.encode(), "tools/bin/align": b"true"})
    (work / "tools/bin/align").chmod(0o755)
    os.utime(work / "tools/bin/align", (10**9, 10**9))
    snakemake(work)
    assert (work / "seen").read_text() == 2 * f"-r-x {10**9}\n"
    copies = work / ".snakemake/storage/plasmid/copies"
    assert not list(copies.glob("*/*")) and copies.stat().st_mode & 0o007 == 0


@pytest.mark.parametrize(
    "harm",
    [
        "printf C >calls; touch -d@1000000000 calls",
        "chmod u+w {input}; printf C >{input}",
        "rm -f {input}",
    ],
    ids=["master changed but not its time", "copy changed", "copy removed"],
)
def test_a_later_job_gets_the_master_copys_bytes(work, harm):
    rules = f"""
rule later:
    input: storage.plasmid("calls"), "harmed"
    output: "seen"
    shell: "cat {{input[0]}} >{{output}}"

rule harm:
    input: storage.plasmid("calls")
    output: touch("harmed")
    shell: "{harm}"
"""
    write_tree(work, {"Snakefile": rules.encode(), "calls": b"A"})
    os.utime(work / "calls", (10**9, 10**9))
    snakemake(work)
    assert (work / "seen").read_text() == (work / "calls").read_text()


def test_a_copy_outlasts_the_workflow_that_made_it_while_another_reads_it(work):
    rule = """
rule read:
    input: storage.plasmid("ref")
    output: "{name}.seen"
    shell:
        "touch {wildcards.name}.begun; until test -e {wildcards.name}.go; do sleep 0.05; done; "
        "find {input} -type f -exec cat {{}} + >{output}"
"""
    write_tree(work, {"Snakefile": rule.encode(), "ref/genome": b"GATTACA"})
    workflows = {}
    try:
        for name in "ab":
            workflows[name] = subprocess.Popen([*SNAKEMAKE, f"{name}.seen"], cwd=work)
            wait_until((work / f"{name}.begun").exists, "the workflow's job runs")
    finally:
        for name, workflow in workflows.items():
            (work / f"{name}.go").touch()
            workflow.wait(PATIENCE_SECONDS)
    assert [(work / f"{name}.seen").read_text() for name in "ab"] == 2 * ["GATTACA"]
    assert not list(work.glob(".snakemake/storage/**/genome"))


def test_a_snakefile_can_ask_for_links(work):
    rule = """
storage:
    provider="plasmid",
    links=True,

rule look:
    input: storage.plasmid("calls")
    output: "target"
    shell: "readlink {input} >{output}"
"""
    snakemake(write_tree(work, {"Snakefile": rule.encode(), "calls": b"GATTACA"}))
    assert (work / "target").read_text().startswith("/dev/shm/")
