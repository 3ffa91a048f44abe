"""Unmodified tools and workflow engines, given datasets: promise 10e and the recipes."""

import gzip
import os
import re
import shutil
import sys
import tarfile
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from sites import sharing_options
from slurm import one_machine_slurm
from support import PROGRAM, ROOT, contents_of, run, write_tree

SAMPLES = Path("/usr/share/doc/bowtie2/examples")
READS = SAMPLES / "reads/reads_1.fq.gz"
TREE = {"genome.fa": b">chr1\nGATTACA\n", "notes/large": bytes(range(256)) * 999, "notes": None}


def recipes(language: str) -> list[str]:
    text = (ROOT / "docs/datasets.md").read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.M | re.S)


@pytest.fixture(autouse=True)
def tools_on_the_path(monkeypatch):
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable), prepend=os.pathsep)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, timeout="10m", **sharing_options())


@pytest.fixture
def reference(scratch):
    return write_tree(scratch / "reference", TREE)


@pytest.fixture
def with_reference(cluster, here, reference, scratch):
    """Runs a shell script on a node that has fetched the reference, as $REF. Gives its output."""

    def run_script(script: str) -> str:
        datasets.open(here, reference).close()
        runner = [PROGRAM, "run", "--socket", cluster.nodes[1].socket, "-s", f"REF={reference}"]
        done = run(*runner, "--", "sh", "-ec", script, cwd=scratch)
        assert done.returncode == 0, done.stderr
        return done.stdout

    return run_script


def test_find_realpath_cp_and_tar_see_ordinary_files(with_reference, scratch):
    assert with_reference("cd $REF; find . -type f | sort") == "./genome.fa\n./notes/large\n"
    assert with_reference('cat "$(realpath $REF/genome.fa)"; stat -fc%T $REF/genome.fa').endswith(
        "A\ntmpfs\n"
    )
    with_reference("cp -r $REF copy; chmod -R u+w copy; tar -cf all.tar -C $REF .")
    assert contents_of(scratch / "copy") == TREE
    with tarfile.open(scratch / "all.tar") as archive:
        assert archive.extractfile("./notes/large").read() == TREE["notes/large"]


def test_pyfaidx_trusts_the_index_beside_a_genome(with_reference, reference):
    assert run("faidx", "--no-output", reference / "genome.fa").returncode == 0
    script = "faidx $REF/genome.fa chr1:2-4 2>&1; stat -c%y $REF/genome.fa.fai"
    indexed_at = run("stat", "-c%y", reference / "genome.fa.fai").stdout
    assert with_reference(script) == f">chr1:2-4\nATT\n{indexed_at}"


def test_a_container_with_its_own_processes_and_users_reads_a_dataset(with_reference):
    container = "bwrap --unshare-pid --unshare-user --uid 1234 --ro-bind / / --proc /proc"
    if run(*container.split(), "true").returncode != 0:
        pytest.skip("cannot make a user namespace")
    script = f"{container} --tmpfs /dev/shm --ro-bind $REF /mnt"
    printed = with_reference(f"{script} cat /mnt/genome.fa; {script} stat -fc%T /mnt/genome.fa")
    assert printed == TREE["genome.fa"].decode() + "tmpfs\n"


def test_cwltool_stages_a_dataset(with_reference, scratch):
    (scratch / "copy.cwl").write_text(
        """
cwlVersion: v1.2
class: CommandLineTool
baseCommand: [sh, -c, 'cat "$0" "$1/large"; stat -fc%T "$0"']
inputs:
  genome: {type: File, inputBinding: {position: 1}}
  notes: {type: Directory, inputBinding: {position: 2}}
stdout: both
outputs: {both: stdout}
"""
    )
    with_reference("cwltool --no-container copy.cwl --genome $REF/genome.fa --notes $REF/notes")
    assert (scratch / "both").read_bytes() == TREE["genome.fa"] + TREE["notes/large"] + b"tmpfs\n"


@pytest.fixture
def index(scratch):
    (directory := scratch / "refs/hg38").mkdir(parents=True)
    source = SAMPLES / "reference/lambda_virus.fa.gz"
    run("bowtie2-build", source, directory / "genome", check=True)
    return directory


@pytest.fixture
def snakemake(cluster, scratch, monkeypatch):
    """Runs the documented Snakefile for two samples, and gives the number of alignments made."""
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))
    reads = gzip.decompress(READS.read_bytes())
    work = write_tree(scratch / "work", {"a.fq": reads, "b.fq": reads})

    def run_workflow(source: object, *options: str) -> int:
        rules = "\n".join(recipes("snakemake")).replace("/refs/hg38", str(source))
        if str(source).startswith("puts/"):
            rules = re.sub(r" *files=.*\n", "", rules)
        (work / "Snakefile").write_text(rules)
        done = run("snakemake", "a.sam", "b.sam", "--cores=2", *options, cwd=work)
        assert done.returncode == 0, done.stderr
        return done.stderr.count("(Rule: align)")

    return run_workflow


def assert_aligned(index: Path, sam: Path) -> None:
    alone = run("bowtie2", "--no-hd", "-x", index / "genome", "-U", READS).stdout.splitlines()
    assert [line for line in sam.read_text().splitlines() if line[0] != "@"] == alone != []


def test_snakemake_aligns_against_a_path_and_reruns_only_if_it_changes(
    snakemake, here, cluster, index, scratch
):
    assert snakemake(index) == 2
    assert_aligned(index, scratch / "work/b.sam")
    assert here.stats()["dataset_read_bytes"] == sum(f.stat().st_size for f in index.iterdir())
    cluster.nodes[0].restart()
    assert snakemake(index) == 0
    (index / "genome.1.bt2").touch()
    assert snakemake(index) == 2


def test_snakemakes_cluster_jobs_read_a_put_on_their_own_node(
    snakemake, here, there, cluster, index, scratch
):
    source = f"puts/{datasets.put(cluster.connect(2), index, copies=1)}"
    submit = f"--cluster-generic-submit-cmd=echo 1; PLASMID_SOCKET={cluster.nodes[1].socket} sh >&2"
    remote = ["--jobs=500", "--executor=cluster-generic", submit]
    assert snakemake(source, *remote, "--seconds-between-status-checks=1") >= 2
    assert_aligned(index, scratch / "work/a.sam")
    assert there.stats()["dataset_read_bytes"] == sum(f.stat().st_size for f in index.iterdir())
    assert snakemake(source, *remote) == 0


def test_the_slurm_recipe_aligns_reads_without_root(scratch, index):
    if os.geteuid() != 0 or run("unshare", "--net", "--uts", "true").returncode != 0:
        pytest.skip("keeping Slurm's daemons off the network takes a namespace, which needs root")
    shutil.copy(PROGRAM, scratch)
    shutil.copytree(Path(plasmid.__file__).parent, scratch / "plasmid-python/plasmid")
    (scratch / "sample-0.fq").write_bytes(gzip.decompress(READS.read_bytes()))
    (scratch / "job").write_text(recipes("bash")[0].replace("/refs/hg38", str(index)))
    node = "plasmid node --store 32MiB --listen 127.0.0.1:7000 --socket node.sock"
    script = f"""
        export PYTHONPATH=$HOME/plasmid-python PLASMID_SOCKET=$HOME/node.sock
        {node} --exit-with $$ &
        until test -S node.sock; do sleep 0.01; done
        sbatch --wait --array=0 job && cat sample-0.names
    """
    with one_machine_slurm(scratch) as as_user:
        done = run(*as_user, "sh", "-c", script)
    assert re.search(r"^SAM=dataset-", done.stdout, re.M), done.stderr
    assert_aligned(index, scratch / "sample-0.sam")
