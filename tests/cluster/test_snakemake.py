"""What the Snakemake plugin's links lead to, and what they keep in the store."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from plasmid import datasets
from support import MIB, PROGRAM, contents_of, run, wait_until, write_tree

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


def test_a_directory_and_files_in_it_are_inputs_of_one_workflow(work, scratch):
    tree = {"genome.fa": b"GATTACA\n", "genome.fa.fai": b"index\n", "other": b""}
    reference = write_tree(scratch / "hg38", tree)
    (work / "Snakefile").write_text(f"""
rule whole:
    input: storage.plasmid("{reference}"), "parts"
    output: "listing"
    shell: "ls {{input[0]}}/ >{{output}}"

rule parts:
    input: storage.plasmid("{reference}/genome.fa"), storage.plasmid("{reference}/genome.fa.fai")
    output: "parts"
    run: shell("cat {{input[0]}} {{input[0]}}.fai >{{output}}")
""")
    snakemake(work)
    assert contents_of(reference) == tree
    assert (work / "parts").read_text() == "GATTACA\nindex\n"
    assert (work / "listing").read_text().split() == sorted(tree)


@pytest.mark.parametrize("inside", ["", "genome.fa"], ids=["directory", "file"])
def test_a_link_that_is_pointed_at_older_files_reruns_the_rule(work, scratch, inside):
    old, new = (write_tree(scratch / v, {"genome.fa": v.encode()}) / inside for v in ("v1", "v2"))
    (link := scratch / "current").symlink_to(old)
    (work / "Snakefile").write_text(f"""
rule align:
    input: storage.plasmid("{link}")
    output: "out"
    shell: "cat {{input}}{"" if inside else "/genome.fa"} >{{output}}"
""")
    snakemake(work)
    link.unlink()
    link.symlink_to(new)
    later = (work / "out").stat().st_mtime + 1
    os.utime(link, (later, later), follow_symlinks=False)
    snakemake(work)
    assert (work / "out").read_text() == "v2"


@pytest.mark.xfail(reason="journal/bugs/snakemake-directory-is-a-link.md", strict=False)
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


def test_the_documented_copy_of_an_input_can_be_written(work):
    """Otherwise Snakemake can neither finish the job nor run it again, unless it is root."""
    page = (Path(__file__).parents[2] / "docs/datasets.md").read_text()
    command = re.search(r"`(cp -rL \{input\} [^`]*)`", page)[1]
    stage(write_tree(work, {"ref/sub/a": b"AC"}), "ref", 'directory("out")', f'shell: "{command}"')
    assert all((work / each).stat().st_mode & 0o200 for each in ("out", "out/sub", "out/sub/a"))


def test_two_puts_of_one_name_are_not_merged_by_a_copy(work, here, scratch):
    trees = [{"a.vcf": sample} for sample in (b"first", b"second")]
    puts = [write_tree(scratch / str(n) / "calls", tree) for n, tree in enumerate(trees)]
    (work / "Snakefile").write_text(f"""
rule gather:
    input: {", ".join(f'storage.plasmid("{datasets.put(here, each)}")' for each in puts)}
    output: directory("out")
    shell: "mkdir out; cp -rL {{input}} out/; chmod -R u+w out"
""")
    snakemake(work)
    assert sorted(file.read_text() for file in work.glob("out/*/a.vcf")) == ["first", "second"]


def test_a_link_that_a_rule_makes_to_its_input_serves_later_rules(work):
    rules = """
rule merge:
    input: "staged", storage.plasmid("ref")
    output: "out"
    shell: "find -L staged -type f -exec cat {{}} + >out"

rule stage:
    input: storage.plasmid("calls")
    output: directory("staged")
    shell: "mkdir staged; ln -sr {input} staged/"
"""
    snakemake(write_tree(work, {"Snakefile": rules.encode(), "calls": b"GATTACA", "ref": b"x"}))
    assert (work / "out").read_text() == "GATTACA"


def stage(work: Path, query: object, output: str, command: str) -> str:
    """Runs a rule that links to its input, and returns what Snakemake says."""
    (work / "Snakefile").write_text(f"""
rule stage:
    input: storage.plasmid("{query}")
    output: {output}
    {command}
""")
    done = run(*SNAKEMAKE, cwd=work)
    assert done.returncode == 0, done.stderr
    return done.stderr


@pytest.mark.xfail(reason="journal/bugs/snakemake-staged-link-dangles.md", strict=False)
def test_a_link_that_a_rule_makes_to_its_input_outlasts_the_copy(cluster, work, scratch):
    master = write_tree(scratch, {"calls": b"GATTACA"}) / "calls"
    stage(work, master, '"out"', 'shell: "ln -sr {input} out"')
    cluster.nodes[0].restart()
    assert (work / "out").read_text() == "GATTACA"


def test_what_a_rule_takes_for_its_own_copy_never_leads_to_the_master_copy(work, scratch):
    master = write_tree(scratch / "master", {"calls": b"GATTACA"})
    script = "mkdir out; cp -r {input} out/copy; cd out; ln -s copy/calls a; ln -sr copy/calls b"
    assert "will dangle" in stage(work, master, 'directory("out")', f'shell: "{script}"')
    assert not any(link.resolve().is_relative_to(master) for link in (work / "out").iterdir())


def test_keep_going_makes_what_does_not_need_a_missing_put(work):
    (work / "Snakefile").write_text(f"""
rule lost:
    input: storage.plasmid("dataset-01{"0" * 30}")
    output: touch("lost")

rule healthy:
    output: touch("healthy")
""")
    run(*SNAKEMAKE, "--keep-going", "lost", "healthy", cwd=work)
    assert (work / "healthy").exists()


@pytest.mark.parametrize(
    "executor",
    [[], ["--executor=cluster-generic", "--cluster-generic-submit-cmd=echo 1; sh >&2", "--jobs=1"]],
    ids=["local", "cluster"],
)
def test_a_job_whose_put_is_missing_fails_and_keeps_its_outputs(work, executor):
    (work / "Snakefile").write_text(f"""
rule merge:
    input: "lost", "healthy"
    output: "merged"
    shell: "cat {{input}} >{{output}}"

rule lost:
    input: storage.plasmid("dataset-01{"0" * 30}"), "reads"
    output: "lost"
    shell: "cat {{input}} >{{output}}"

rule healthy:
    input: "reads"
    output: "healthy"
    shell: "cat {{input}} >{{output}}"
""")
    outputs = ["lost", "healthy", "merged"]
    write_tree(work, dict.fromkeys(outputs, b"old") | {"reads": b"new"})
    for each in outputs:
        os.utime(work / each, (1000, 1000))
    options = ["--keep-going", "--retries=1", "--seconds-between-status-checks=1", *executor]
    done = run(*SNAKEMAKE, *options, cwd=work)
    assert done.returncode != 0 and "ObjectLost" in done.stderr, done.stderr
    assert [(work / each).read_text() for each in outputs] == ["old", "new", "old"]


def test_a_rule_that_links_to_a_put_is_warned(work, here, scratch):
    name = datasets.put(here, write_tree(scratch, {"calls": b"GATTACA"}) / "calls")
    assert "will dangle" in stage(work, name, '"out"', 'shell: "ln -sr {input} out"')


@pytest.mark.parametrize("shadow", ["", 'shadow: "minimal"'])
def test_a_rule_reads_a_directory_and_the_input_beside_it(work, scratch, shadow):
    refs = write_tree(scratch / "refs", {"ref/a.vcf": b"GATT", "ref.idx": b"ACA"})
    (work / "Snakefile").write_text(f"""
rule read:
    input: storage.plasmid("{refs}/ref"), storage.plasmid("{refs}/ref.idx")
    output: "out"
    {shadow}
    shell: "cat {{input[0]}}/a.vcf {{input[0]}}.idx >{{output}}"
""")
    snakemake(work)
    assert (work / "out").read_text() == "GATTACA"


@pytest.mark.xfail(reason="journal/bugs/snakemake-file-is-a-link.md", strict=False)
def test_tar_sees_the_bytes_of_a_file(work):
    rule = """
rule back_up:
    input: storage.plasmid("calls")
    output: "packed"
    shell: "tar c {input} | tar xO >{output}"
"""
    snakemake(write_tree(work, {"Snakefile": rule.encode(), "calls": b"GATTACA"}))
    assert (work / "packed").read_text() == "GATTACA"


def test_nothing_stands_in_for_an_input_that_has_not_been_retrieved(work, here, scratch):
    reference = write_tree(scratch / "ref", {"calls": b"chr1"})
    name = datasets.put(here, reference / "calls")
    (work / "Snakefile").write_text(f"""
rule count:
    input: storage.plasmid("{name}"), storage.plasmid("{reference}")
    output: "size"
    shell: "wc -c <{{input[0]}} >{{output}}"
""")
    snakemake(work, "--dry-run")
    assert all(path.is_dir() and not path.is_symlink() for path in work.glob("*/storage/**/*"))


def test_a_link_is_kept_while_its_run_lives_and_distrusted_once_that_is_killed(work, scratch):
    regions = write_tree(scratch, {"regions.bed": b"old"}) / "regions.bed"
    (work / "Snakefile").write_text(f"""
rule second:
    input: storage.plasmid("{regions}"), "first"
    output: "second"
    shell: "echo {{input[0]}} >link; test -e resumed || sleep 1000; cat {{input[0]}} >{{output}}"

rule first:
    input: storage.plasmid("{regions}")
    output: "first"
    shell: "cat {{input}} >{{output}}"
""")
    options = ["--nolock", "--rerun-incomplete"]
    with subprocess.Popen([*SNAKEMAKE, *options], cwd=work, start_new_session=True) as killed:
        try:
            (said := work / "link").touch()
            link = work / wait_until(said.read_text, "the second rule runs").strip()
            snakemake(work, "--dry-run", *options)
            assert link.read_text() == "old"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(killed.pid, signal.SIGKILL)
    regions.write_text("new")
    (work / "resumed").touch()
    snakemake(work, *options)
    assert [(work / name).read_text() for name in ("first", "second")] == ["new", "new"]


def test_only_the_inputs_of_running_jobs_are_kept_in_the_store(work, scratch):
    """Each input is needed again after all have been read, so Snakemake removes no link."""
    data = write_tree(scratch / "data", {sample: bytes(12 * MIB) for sample in "abc"})
    (work / "Snakefile").write_text(f"""
rule early:
    input: storage.plasmid("{data}/{{sample}}")
    output: "{{sample}}.early"
    shell: "wc -c <{{input}} >{{output}}"

rule late:
    input: storage.plasmid("{data}/{{sample}}"), "a.early", "b.early", "c.early"
    output: "{{sample}}.late"
    shell: "wc -c <{{input[0]}} >{{output}}"
""")
    snakemake(work, "a.late", "b.late", "c.late")
    assert {int(path.read_text()) for path in work.glob("*.late")} == {12 * MIB}


CROWDED = """
rule all:
    input: "first", "second"

rule first:
    input: storage.plasmid("a")
    output: "first"
    shell: "touch begun; until test -e go; do sleep 0.05; done; wc -c <{input} >{output}"

rule prepare:
    output: "prepared"
    shell: "until test -e begun; do sleep 0.05; done; touch {output}"

rule second:
    input: storage.plasmid("b"), "prepared"
    output: "second"
    shell: "wc -c <{input[0]} >{output}"
"""


@pytest.mark.parametrize(
    ("full_timeout", "sign"), [("10m", "waiting_for_room"), ("3s", "refusals_for_room")]
)
def test_a_job_gets_the_room_of_one_that_ends(
    start_cluster, work, monkeypatch, background, full_timeout, sign
):
    cluster = start_cluster(1, store="32MiB", timeout="1m", full_timeout=full_timeout)
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    write_tree(work, {"Snakefile": CROWDED.encode(), "a": bytes(20 * MIB), "b": bytes(21 * MIB)})
    done, store = background(snakemake, work, "--cores=3"), cluster.connect(0)
    try:
        wait_until(lambda: store.stats()[sign], "the second job lacks room")
    finally:
        (work / "go").touch()
    done.result()
    assert [int((work / name).read_text()) // MIB for name in ("first", "second")] == [20, 21]


def test_jobs_that_are_selected_together_take_turns_at_the_room(start_cluster, work, monkeypatch):
    cluster = start_cluster(1, store="32MiB", timeout="1m", full_timeout="0.5s")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    files = {"a": bytes(20 * MIB), "b": bytes(21 * MIB), "go": b"", "prepared": b""}
    snakemake(write_tree(work, {"Snakefile": CROWDED.encode(), **files}), "--cores=3")


@pytest.mark.parametrize(("mebibytes", "status"), [(9, 0), (17, 1)])
def test_jobs_of_one_round_with_several_inputs_fail_only_if_one_alone_cannot_fit(
    start_cluster, work, monkeypatch, mebibytes, status
):
    cluster = start_cluster(1, store="32MiB", timeout="1m", full_timeout=3)
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    rule = """
rule count:
    input: storage.plasmid("index"), storage.plasmid("{n}.a"), storage.plasmid("{n}.b")
    output: "{n}.size"
    shell: "cat {input} | wc -c >{output}"
"""
    files = {f"{n}.{end}": bytes(mebibytes * MIB) for n in "123" for end in "ab"}
    write_tree(work, {"Snakefile": rule.encode(), "index": bytes(MIB), **files})
    done = run(*SNAKEMAKE, "--cores=3", "1.size", "2.size", "3.size", cwd=work)
    assert done.returncode == status, done.stderr
    sizes = [int(path.read_text()) // MIB for path in work.glob("*.size")]
    assert sizes == [19, 19, 19] if status == 0 else "no room" in done.stderr


def test_a_rule_has_more_inputs_than_the_soft_limit_on_descriptors_allows(work):
    rule = """
rule merge:
    input: [storage.plasmid(f"{n}.vcf") for n in range(60)]
    output: "merged"
    shell: "cat {input} >{output}"
"""
    write_tree(work, {"Snakefile": rule.encode(), **{f"{n}.vcf": b"x" for n in range(60)}})
    done = run("prlimit", "--nofile=128:", *SNAKEMAKE, cwd=work)
    assert done.returncode == 0, done.stderr
    assert (work / "merged").read_text() == "x" * 60


def test_a_name_that_a_checkpoint_put_is_found(work, here, scratch):
    earlier = datasets.put(here, write_tree(scratch, {"earlier": b"chr1\n"}) / "earlier")
    (work / "Snakefile").write_text(f"""
def later(wildcards):
    return storage.plasmid(open(checkpoints.save.get().output[0]).read().strip())

rule use:
    input: later
    output: "copy"
    shell: "cat {{input}} >{{output}}"

checkpoint save:
    input: storage.plasmid("{earlier}")
    output: "name"
    shell: "cat {{input}} {{input}} | {PROGRAM} put - >{{output}}"
""")
    snakemake(work)
    assert (work / "copy").read_text() == "chr1\nchr1\n"


@pytest.mark.parametrize(
    ("action", "status"), [("shell: %s", 0), ("run: shell(%s)", 0), ("shell: %s + '; false'", 1)]
)
def test_a_running_job_keeps_its_version_when_a_later_job_gets_a_newer_one(
    work, scratch, action, status
):
    """The early job goes on once the late one has run, or Snakemake says that it waits."""
    reference = write_tree(scratch / "ref", {"a": b"1", "b": b"1"})
    (work / "Snakefile").write_text(f"""
AWAIT = "for i in $(seq 1200); do %s && break; sleep 0.05; done; "
EARLY = "cat {{input}}/a >read; touch begun; "
EARLY += AWAIT % "test -e late || grep -q 'has changed: waiting' log" + "cat {{input}}/b >>read"

rule early:
    input: storage.plasmid("{reference}")
    output: touch("early")
    {action % "EARLY"}

rule change:
    output: "changed"
    shell: AWAIT % "test -e begun" + "printf 2 | tee {reference}/a {reference}/b changed"

rule late:
    input: storage.plasmid("{reference}"), "changed"
    output: "late"
    run: shell("cat {{input[0]}}/a >late")
""")
    logged = ["sh", "-c", 'exec "$@" >log 2>&1', "sh"]
    done = run(*logged, *SNAKEMAKE, "--cores=2", "--keep-going", "early", "late", cwd=work)
    assert done.returncode == status, (work / "log").read_text()
    assert [(work / name).read_text() for name in ("read", "late")] == ["11", "2"]


def test_a_job_that_is_tried_again_gets_the_new_version_and_does_not_wait_for_itself(work, scratch):
    regions = write_tree(scratch, {"regions.bed": b"old"}) / "regions.bed"
    (work / "Snakefile").write_text(f"""
rule copy:
    input: storage.plasmid("{regions}")
    output: "copy"
    retries: 1
    shell: "grep new {{input}} >{{output}} || (echo new >{regions}; false)"
""")
    snakemake(work)


@pytest.mark.parametrize("options", [[], ["--keep-storage-local-copies"]])
def test_a_second_workflow_moves_no_link_under_a_job_of_the_first(work, scratch, options):
    """Without the option, Snakemake removes the link as the second workflow ends."""
    regions = write_tree(scratch, {"regions.bed": b"old"}) / "regions.bed"
    (work / "Snakefile").write_text(f"""
rule copy:
    input: storage.plasmid("{regions}")
    output: "{{name}}.copy"
    shell:
        "touch begun; while test -e {{wildcards.name}}; do sleep 0.05; done; "
        "cat {{input}} >{{output}}"
""")
    (work / "first").touch()
    with subprocess.Popen([*SNAKEMAKE, "first.copy"], cwd=work) as first:
        try:
            wait_until((work / "begun").exists, "the first workflow's job runs")
            snakemake(work, *options, "same.copy")
            regions.write_text("new")
            refused = run(*SNAKEMAKE, "second.copy", cwd=work)
        finally:
            (work / "first").unlink()
    if options or first.returncode == 0:
        assert (work / "first.copy").read_text() == "old"
    assert refused.returncode == 1 and "another workflow holds" in refused.stderr


@pytest.mark.parametrize("inputs", ["ab", "ba"])
def test_the_input_of_a_job_that_has_yet_to_be_served_keeps_no_room(
    start_cluster, work, monkeypatch, inputs
):
    """One of the two jobs that are selected together has the input of the job before them."""
    cluster = start_cluster(1, store="32MiB", timeout="1m", full_timeout=3)
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    rules = f"""
rule first:
    input: storage.plasmid("a")
    output: touch("first")
    shell: "test -s {{input}}"

rule later:
    input: lambda wildcards: storage.plasmid("{inputs}"[int(wildcards.n)]), "first"
    output: touch("{{n}}.done")
    shell: "test -s {{input[0]}}"
"""
    write_tree(work, {"Snakefile": rules.encode(), "a": bytes(20 * MIB), "b": bytes(21 * MIB)})
    snakemake(work, "--cores=2", "0.done", "1.done")
