"""Snakemake rules that follow the recipe get the results that they would without Plasmid."""

import os
import re
import shlex
import signal
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from plasmid import datasets
from sites import sharing_options
from support import MIB, PROGRAM, ROOT, contents_of, run, wait_until, write_tree

CALLS = {"chr1.vcf": b"GATTACA\n", "chr2.vcf": b"CATTAG\n"}
BOTH = b"".join(CALLS.values())
GET_PUT = re.search(
    r"^rule get_put:.*?(?=^```)", (ROOT / "docs/datasets.md").read_text(), re.M | re.S
)[0]
SNAKEMAKE = [sys.executable, "-m", "snakemake", "--cores=1"]


class Workflow:
    def __init__(self, cluster, scratch: Path) -> None:
        self.cluster, self.master = cluster, write_tree(scratch / "calls", CALLS)
        self.work = write_tree(scratch / "work", {"Snakefile": b""})

    def add(self, text: str) -> None:
        with (self.work / "Snakefile").open("a") as file:
            file.write(text + "\n")

    def put(self, path: Path) -> str:
        """Gives the input that stands for it."""
        self.name = datasets.put(self.cluster.connect(1), path, copies=1)
        self.add(GET_PUT if path.is_dir() else GET_PUT.replace("directory(", "("))
        return f"puts/{self.name}"

    def rule(self, inputs: list, output: str, command: str, more: str = "") -> None:
        """An output that ends with a slash is a directory."""
        made = f"directory({output[:-1]!r})" if output.endswith("/") else repr(output)
        shell = "plasmid run --inputs {input:q} -- sh -ec " + shlex.quote(command)
        lines = [f"input: {list(map(str, inputs))}", f"output: {made}", more, f"shell: {shell!r}"]
        self.add("\n  ".join(["rule:", *lines]))

    def make(self, *arguments: str) -> str:
        done = run(*SNAKEMAKE, *arguments, cwd=self.work)
        assert done.returncode == 0 and "plasmid run:" not in done.stderr, done.stderr
        return done.stderr

    def read(self, name: str) -> bytes:
        return (self.work / name).read_bytes()


@pytest.fixture
def flow(start_cluster, scratch, monkeypatch):
    cluster = start_cluster(2, store="32MiB", timeout="1m", **sharing_options())
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable), prepend=os.pathsep)
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    return Workflow(cluster, scratch)


@pytest.mark.parametrize("kind", ["path", "put"])
def test_find_tar_cp_and_links_give_results_that_outlast_the_nodes_copy(flow, kind):
    directory, file = flow.master, flow.master / "chr1.vcf"
    if kind == "put":
        directory = flow.put(directory)
    flow.rule([directory], "found", "find {input} -name '*.vcf' | sort | xargs -r cat >{output}")
    flow.rule([directory], "all.tar", "tar --sort=name -cf {output} {input}")
    flow.rule([directory], "copy/", "cp -r {input} {output}")
    flow.rule([directory], "staged/", "mkdir {output}; ln -sr {input}/*.vcf {output}")
    flow.rule(["staged"], "merged", "find -L staged -name '*.vcf' | sort | xargs -r cat >{output}")
    flow.make("found", "all.tar", "copy", "staged")
    flow.cluster.nodes[0].restart()
    assert "1 of 1 steps" in flow.make("found", "all.tar", "copy", "merged")
    with tarfile.open(flow.work / "all.tar") as archive:
        packed = b"".join(archive.extractfile(each).read() for each in archive if each.isfile())
    assert flow.read("found") == packed == flow.read("merged") == BOTH
    assert flow.read("copy/chr1.vcf") == file.read_bytes()
    for each in (flow.work / "copy").glob("*.vcf"):
        assert each.stat().st_mode & 0o200  # Or Snakemake would take it for a protected output.
        each.unlink()
    assert contents_of(flow.master) == CALLS


@pytest.mark.parametrize("kind", ["path", "put"])
def test_tar_and_cp_save_the_bytes_of_a_file(flow, kind):
    file = flow.master / "chr1.vcf"
    command = "mkdir {output}; tar -cf out/one.tar {input} 2>&1; cp -a {input} out/copy"
    flow.rule([flow.put(file) if kind == "put" else file], "out/", command)
    flow.make("out")
    flow.cluster.nodes[0].restart()
    with tarfile.open(flow.work / "out/one.tar") as archive:
        assert [archive.extractfile(each).read() for each in archive] == [CALLS["chr1.vcf"]]
    assert flow.read("out/copy") == CALLS["chr1.vcf"]


def test_an_index_is_found_beside_its_file_whether_or_not_it_is_declared(flow):
    (index := flow.master / "chr1.vcf.alt").write_text("alt")
    for name, inputs in {"declared": [index], "undeclared": []}.items():
        flow.rule([flow.master / "chr1.vcf", *inputs], name, "cat {input[0]}.alt >{output}")
    flow.make("declared", "undeclared")
    assert flow.read("declared") == flow.read("undeclared") == b"alt"


def test_a_directory_and_a_file_in_it_are_inputs_of_one_workflow(flow):
    flow.rule([file := flow.master / "chr1.vcf"], "checked", "cat {input} >{output}")
    flow.rule([flow.master, "checked"], "after", "cat {input[0]}/* >{output}")
    flow.rule([file, flow.master], "beside", "cat {input[1]}/* >{output}")
    flow.make("after", "beside")
    assert flow.read("after") == flow.read("beside") == BOTH and contents_of(flow.master) == CALLS


def test_a_change_after_a_killed_run_is_noticed(flow):
    flow.rule([file := flow.master / "chr1.vcf"], "first", "cat {input} >{output}")
    wait = "touch started; test -e resumed || sleep 999; cat {input[0]} >{output}"
    flow.rule([file, "first"], "second", wait)
    with subprocess.Popen(
        [*SNAKEMAKE, "--nolock", "second"], cwd=flow.work, process_group=0
    ) as old:
        try:
            wait_until((flow.work / "started").exists, "the second job has started")
        finally:
            os.killpg(old.pid, signal.SIGKILL)
    file.write_bytes(b"new")
    (flow.work / "resumed").touch()
    flow.make("second", "--rerun-incomplete")
    assert flow.read("first") == flow.read("second") == b"new"


def test_inputs_that_together_outgrow_the_store_take_turns_in_it(flow):
    write_tree(flow.master, {f"{sample}/bam": bytes(10 * MIB) for sample in "abcde"})
    command = "plasmid run --snapshot S={input} -- stat -fc%T {{S}}/bam >{output}"
    flow.rule([flow.master / "{sample}"], "{sample}.where", command)
    flow.make(*(made := [f"{sample}.where" for sample in "abcde"]))
    assert set(map(flow.read, made)) == {b"tmpfs\n"}


def test_the_recipe_leaves_only_cache_in_the_cluster_and_no_temporary_file(
    flow, scratch, monkeypatch
):
    recipe = re.search(
        r"^import glob.*?(?=^```)", (ROOT / "docs/datasets.md").read_text(), re.M | re.S
    )[0]
    flow.add(
        re.sub("bowtie2.*-S", "cat {{INDEX}}/chr1.vcf >", recipe).replace(
            "/refs/hg38", str(flow.master)
        )
    )
    (flow.work / "s7.fq").touch()
    monkeypatch.setenv("TMPDIR", str(scratch))
    flow.make("s7.sam")
    store = flow.cluster.connect(0)
    assert (
        flow.read("s7.sam") == CALLS["chr1.vcf"]
        and not list(scratch.glob("*plasmid*"))
        and store.jobs() == []
    )
    assert [(each["name"], each["primaries"]) for each in datasets.ls(store)] == [(None, [])]


def test_nothing_stands_in_for_a_put_that_has_not_been_fetched(flow):
    by_function = "resources: size=lambda wildcards, input: os.path.getsize(input[0])"
    command = "echo $(wc -c <{input}) {resources.size} >{output}"
    flow.rule([flow.put(flow.master / "chr1.vcf")], "sizes", command, by_function)
    flow.make("sizes", "--dry-run")
    run("cp", "-r", flow.work, copy := flow.work.with_name("copy"), check=True)
    flow.work = copy
    flow.make("sizes")
    assert flow.read("sizes") == b"8 8\n"


def test_a_cluster_job_needs_no_put_once_it_is_queued(flow):
    flow.rule([flow.put(flow.master / "chr1.vcf")], "out", "cat {input} >{output}")
    submit = f"--cluster-generic-submit-cmd=echo 1; {PROGRAM} free {flow.name} >&2; sh >&2"
    flow.make(
        "out", "--jobs=1", "--executor=cluster-generic", "--seconds-between-status-checks=1", submit
    )
    assert flow.read("out") == CALLS["chr1.vcf"]


def test_a_missing_put_costs_no_old_output(flow):
    flow.rule([flow.put(flow.master)], "out", "cat {input}/* >{output}")
    datasets.free(flow.cluster.connect(1), flow.name)
    (flow.work / "out").write_text("old")
    assert run(*SNAKEMAKE, "out", "--forceall", cwd=flow.work).returncode != 0
    assert flow.read("out") == b"old"


def test_a_put_that_was_fetched_and_then_freed_survives_a_forced_run(flow):
    flow.rule([flow.put(flow.master)], "out", "cat {input}/* >{output}")
    flow.make("out")
    datasets.free(flow.cluster.connect(1), flow.name)
    flow.make("out", "--forceall")
    assert flow.read("out") == BOTH
