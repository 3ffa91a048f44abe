"""From reads and a reference in S3, through bwa, a shuffle and bcftools, to variants in S3.

    plasmid jobs --new cohort
    srun python cohort.py cohort s3://lab/hg38.fa s3://lab/calls.vcf s3://lab/reads/s{1..500}.fq.gz

There is no driver: each process does its share of each stage, and waits for keys and the shuffle.
A step whose key exists is skipped. So after `--until aligned`, or after a kill, the job can be
saved, loaded into another cluster, and finished by the same command.
"""

import argparse
import bisect
import collections
import itertools
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import plasmid

MARGIN = 1000  # A region also gets the reads this near, which bcftools looks at around an indel.
READS_IN_BATCH = 100_000
INDEX = "mkdir index; cp {FASTA} index/ref.fa; samtools faidx index/ref.fa; bwa index index/ref.fa"
CALL = """samtools sort -u -T "$0" | bcftools mpileup -Ou -f {INDEX}/ref.fa -T "$0/span" - |
          bcftools call -mv"""


def name_of(sample: str) -> str:
    return os.path.basename(sample).partition(".")[0]


class Cohort:
    def __init__(self, label: str, reference: str, samples: list[str], width: int) -> None:
        self.store, self.reference, self.samples = plasmid.connect(), reference, samples
        (self.job,) = (job for job in self.store.jobs() if job.label == label)
        self.url, self.width = f"plasmid://{self.job.id}", width
        self.with_index = ["plasmid", "run", f"--snapshot=INDEX={self.url}/index"]

    def is_done(self, key: str) -> bool:
        return key in self.store.keys(self.job, key)

    def read(self, key: str) -> list[bytes]:
        """Waits for it."""
        return bytes(self.store.get(self.store.lookup(self.job, key))).splitlines(keepends=True)

    def make_index(self) -> None:
        command = ["plasmid", "run", "--job", self.job.id, f"--input=FASTA={self.reference}"]
        with tempfile.TemporaryDirectory() as work:
            step = ["--output=index=index", "--", "sh", "-ec", INDEX]
            subprocess.run(command + step, cwd=work, check=True)

    def plan(self) -> None:
        contigs = [line.split()[:2] for line in self.read("index/ref.fa.fai")]
        self.regions = sorted(
            (name, at) for name, size in contigs for at in range(0, int(size), self.width)
        )
        self.order = {name: number for number, (name, _) in enumerate(contigs)}
        sizes = len(self.samples), len(self.regions)
        self.shuffle = self.store.shuffle(self.job, "by-region", *sizes)

    def by_region(self, lines: list[bytes]) -> Iterator[tuple[int, bytes]]:
        pieces = collections.defaultdict(list)
        for line in lines:
            _, _, contig, position, *_, bases, _ = line.split(b"\t", 10)
            first = contig, int(position) - MARGIN - self.width
            last = contig, int(position) + len(bases) + MARGIN
            for region in range(*(bisect.bisect(self.regions, end) for end in (first, last))):
                pieces[region].append(line)
        return ((region, b"".join(piece)) for region, piece in pieces.items())

    def align(self, sample: int) -> None:
        name = name_of(self.samples[sample])
        command = [*self.with_index, f"--snapshot=READS={self.samples[sample]}", "--", "bwa", "mem"]
        command += ["-v1", "-R", rf"@RG\tID:{sample}\tSM:{name}", "{INDEX}/ref.fa", "{READS}"]
        header: list[bytes] = []

        def pieces() -> Iterator[tuple[int, bytes]]:
            with subprocess.Popen(command, stdout=subprocess.PIPE) as bwa:
                while lines := list(itertools.islice(bwa.stdout or (), READS_IN_BATCH)):
                    header.extend(line for line in lines if line.startswith((b"@SQ", b"@RG")))
                    yield from self.by_region([it for it in lines if not it.startswith(b"@")])
            if bwa.returncode:  # Then none of the pieces is saved.
                raise subprocess.CalledProcessError(bwa.returncode, command)

        self.store.write_shuffle(self.shuffle, sample, pieces())
        self.store.put(b"".join(header), job=self.job, key=f"headers/{sample}")

    def call(self, region: int) -> None:
        contig, start = self.regions[region]
        headers = (self.read(f"headers/{sample}") for sample in range(len(self.samples)))
        with tempfile.TemporaryDirectory() as work, open(f"{work}/sam", "w+b") as sam:
            sam.writelines(dict.fromkeys(itertools.chain.from_iterable(headers)))
            sam.writelines(view for _, view in self.store.read_shuffle(self.shuffle, region))
            sam.seek(0)
            # In an argument, bcftools would end a name such as HLA-A*01:01 at its colon.
            Path(work, "span").write_bytes(
                b"%b\t%d\t%d\n" % (contig, start + 1, start + self.width)
            )
            command = [*self.with_index, "--", "bash", "-o", "pipefail", "-c", CALL, work]
            calls = subprocess.run(command, stdin=sam, stdout=subprocess.PIPE, check=True).stdout
        self.store.put(calls, job=self.job, key=f"calls/{region}")

    def merge(self) -> None:
        order = sorted(range(len(self.regions)), key=lambda it: self.order[self.regions[it][0]])
        lines = self.read(f"calls/{order[0]}")
        for region in order[1:]:
            lines += (it for it in self.read(f"calls/{region}") if not it.startswith(b"#"))
        self.store.put(b"".join(lines), job=self.job, key="calls.vcf")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("job", help="a label from `plasmid jobs --new`")
    parser.add_argument("reference", help="s3:// of a FASTA file")
    parser.add_argument("output", help="s3:// for the VCF file")
    parser.add_argument("samples", nargs="+", help="s3:// of a FASTQ file for each")
    parser.add_argument("--width", type=int, default=1_000_000, help="of a region, in bases")
    parser.add_argument("--until", choices=["aligned"])
    args = parser.parse_args()
    if len(set(map(name_of, args.samples))) < len(args.samples):
        parser.error("the samples' file names must differ before their first dot")
    rank, ranks = int(os.getenv("SLURM_PROCID", "0")), int(os.getenv("SLURM_NTASKS", "1"))

    cohort = Cohort(args.job, args.reference, args.samples, args.width)
    if rank == 0 and not cohort.is_done("index/ref.fa.fai"):
        cohort.make_index()
    cohort.plan()
    for sample in range(rank, len(args.samples), ranks):
        if not cohort.is_done(f"headers/{sample}"):
            cohort.align(sample)
    if args.until:
        return
    for region in range(rank, len(cohort.regions), ranks):
        if not cohort.is_done(f"calls/{region}"):
            cohort.call(region)
    if rank == 0:
        cohort.merge()
        subprocess.run(["plasmid", "get", f"{cohort.url}/calls.vcf", "-o", args.output], check=True)


if __name__ == "__main__":
    main()
