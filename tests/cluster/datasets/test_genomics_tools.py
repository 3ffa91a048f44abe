"""Real tools give the same results from a snapshot as without Plasmid, and share its pages."""

import contextlib
from pathlib import Path

import pytest

from sites import OWNER, site_of
from support import wait_until

SAMPLES = Path("/usr/share/doc/bowtie2/examples")
# As many sites have it, the directory has only links, and the .alt file is elsewhere again.
REFERENCE = rf"""
mkdir real ref; cd real; zcat {SAMPLES}/reference/lambda_virus.fa.gz | sed '1c>lambda' >genome.fa
{{ echo '>twin'; sed -n 2,100p genome.fa; }} >twin; cat twin >>genome.fa; rm twin
printf 'twin\t0\tlambda\t1\t60\t6930M\t*\t0\t0\t*\t*\n' >../alt; ln -s ../alt genome.fa.alt
zcat {SAMPLES}/reads/reads_1.fq.gz | head -2000 >../reads.fq
"""
LINK = "cd ../ref; ln -s ../real/* ."
KRAKEN = r"""
mkdir taxonomy; printf '1\t|\t1\t|\tno rank\t|\n2\t|\t1\t|\tspecies\t|\n' >taxonomy/nodes.dmp
printf '%s\t|\t%s\t|\t\t|\tscientific name\t|\n' 1 root 2 phage >taxonomy/names.dmp
sed 's/^>.*/&|kraken:taxid|2/' genome.fa >taxa.fa
kraken2-build --db . --add-to-library taxa.fa --no-masking; kraken2-build --db . --build
"""
TOOLS = {  # How to make the index, how to use it, and a word of a result that has used it.
    "bwa": ("bwa index genome.fa", "bwa mem $R/genome.fa reads.fq | grep -v ^@PG", "\tAH:*"),
    "bowtie2": (
        "bowtie2-build genome.fa genome",
        "bowtie2 --mm --no-hd -x $R/genome -U reads.fq",
        "\tlambda\t",
    ),
    "samtools": (
        "samtools faidx genome.fa; bwa index genome.fa; bwa mem genome.fa ../reads.fq | "
        "samtools sort -O cram --reference genome.fa -o all.cram; samtools index all.cram",
        "samtools faidx $R/genome.fa lambda:5-99; samtools view -T $R/genome.fa $R/all.cram lambda",
        "\tlambda\t",
    ),
    "kraken2": (KRAKEN, "kraken2 --memory-mapping --use-names --db $R reads.fq", "phage"),
}


@pytest.fixture
def site(scratch):
    with site_of(OWNER, scratch) as site:
        yield site


def make_index(site, tool: str) -> None:
    made = site.sh(f"{REFERENCE}{TOOLS[tool][0]}\n{LINK}")
    assert made.returncode == 0, made.stderr


@pytest.mark.parametrize("tool", TOOLS)
def test_a_real_tool_gives_the_same_results_from_a_snapshot(site, tool):
    make_index(site, tool)
    _, use, word = TOOLS[tool]
    alone = site.sh('R=ref sh -ec "$1"', use)
    assert alone.returncode == 0 and word in alone.stdout, alone.stderr
    for source in ("ref", "$(plasmid put ref)"):
        shared = site.sh(f'plasmid run --snapshot R={source} -- sh -ec "$1"', use)
        assert (shared.returncode, shared.stdout) == (0, alone.stdout)
        assert "plasmid run:" not in shared.stderr


def test_32_aligners_map_one_index_from_memory(site):
    make_index(site, "bowtie2")
    script = "exec plasmid run -s R=ref -- bowtie2 --mm --quiet --no-hd -x {R}/genome -U -"

    def mapped(process: int) -> set[tuple[str, ...]]:
        """The device, inode and path of the index's first file, in it and its descendants."""
        children = Path(f"/proc/{process}/task/{process}/children").read_text().split()
        lines = Path(f"/proc/{process}/maps").read_text().splitlines()
        found = {tuple(line.split()[3:]) for line in lines if line.endswith("/genome.1.bt2")}
        return found.union(*map(mapped, children))

    def has_mapped(job) -> set[tuple[str, ...]]:
        with contextlib.suppress(OSError):  # A child has ended.
            return mapped(job.pid)

    reads = (site.home / "reads.fq").read_text()
    with contextlib.ExitStack() as running:
        jobs = [running.enter_context(site.started(script)) for _ in range(32)]
        files = [wait_until(lambda job=job: has_mapped(job), "it has its index") for job in jobs]
        results = {(*job.communicate(reads), job.returncode) for job in jobs}
    ((_, _, path),) = set().union(*files)
    assert path.startswith("/dev/shm/") and site.stat("datasets") == 1
    assert results == {
        (site.output("bowtie2 --mm --quiet --no-hd -x ref/genome -U reads.fq"), "", 0)
    }
