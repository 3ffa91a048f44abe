"""The science of pipeline.py: simulates reads, aligns them, and calls SNPs. It knows no runtime."""

import dataclasses
import functools
import time

import numpy as np
import pyarrow as pa
from numpy.lib.stride_tricks import sliding_window_view as windows

K, LENGTH, SNP_GAP = 13, 100, 997

Index = dict[str, np.ndarray]
Calls = tuple[list[int], int, int]  # A region's SNPs, its count of reads, and the sum of their ids.


@dataclasses.dataclass(frozen=True)
class Sizes:
    genome: int = 8_000_000
    batches: int = 48
    reads: int = 80_000  # In a batch.
    regions: int = 50


@functools.cache
def genomes(size: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The reference, the sample, and the places where they differ."""
    reference = np.random.default_rng(0).integers(4, size=size, dtype=np.uint8)
    snps = np.arange(SNP_GAP, size - SNP_GAP, SNP_GAP)
    sample = reference.copy()
    sample[snps] ^= 1
    return reference, sample, snps


def kmers(rows: np.ndarray) -> np.ndarray:
    codes = np.zeros(len(rows), np.int32)
    for column in range(K):
        codes <<= 2
        codes |= rows[:, column]
    return codes


def to_table(bases: np.ndarray, **columns: np.ndarray) -> pa.Table:
    return pa.table({**columns, "bases": pa.FixedSizeListArray.from_arrays(bases.ravel(), LENGTH)})


def bases_of(table: pa.Table) -> np.ndarray:
    return table["bases"].combine_chunks().flatten().to_numpy().reshape(-1, LENGTH)


def build_index(sizes: Sizes) -> Index:
    reference = genomes(sizes.genome)[0]
    places = np.zeros(4**K, np.int32)
    places[kmers(windows(reference, K))] = np.arange(sizes.genome - K + 1)
    return {"reference": reference, "places": places}


def simulate(sizes: Sizes, batch: int) -> pa.Table:
    random = np.random.default_rng([1, batch])
    starts = random.integers(sizes.genome - LENGTH, size=sizes.reads)
    bases = windows(genomes(sizes.genome)[1], LENGTH)[starts]
    bases.ravel()[random.integers(bases.size, size=bases.size // 500)] ^= 2
    return to_table(bases, id=np.arange(sizes.reads) + batch * sizes.reads)


def warm_up() -> None:
    simulate(Sizes(genome=1000, reads=1), 0)
    time.sleep(1)  # So that each call takes another worker.


def align(sizes: Sizes, index: Index, batch: int) -> list[pa.Table]:
    """One table for each region. A read that spans two regions goes to both."""
    reads = simulate(sizes, batch)
    bases, ids = bases_of(reads), reads["id"].to_numpy()
    starts, reference = np.full(len(ids), -1, np.int32), windows(index["reference"], LENGTH)
    for offset in range(0, LENGTH - K, K):
        todo = np.flatnonzero(starts < 0)
        guess = index["places"][kmers(bases[todo, offset : offset + K])] - offset
        guess = guess.clip(0, len(reference) - 1)
        fits = (reference[guess] != bases[todo]).sum(axis=1, dtype=np.uint8) < 8
        starts[todo[fits]] = guess[fits]
    width = sizes.genome // sizes.regions  # Region 0 also takes the unaligned reads.
    first, last = starts.clip(0) // width, (starts + LENGTH - 1) // width
    rows = (np.flatnonzero((first == r) | (last == r)) for r in range(sizes.regions))
    return [to_table(bases[some], id=ids[some], start=starts[some]) for some in rows]


def call(sizes: Sizes, region: int, *parts: pa.Table) -> Calls:
    table, width = pa.concat_tables(parts), sizes.genome // sizes.regions
    starts, ids = table["start"].to_numpy(), table["id"].to_numpy()
    own, aligned = starts.clip(0) // width == region, starts >= 0
    places, bases = starts[aligned] - region * width + LENGTH, bases_of(table)[aligned]
    counts = np.zeros((width + 2 * LENGTH) * 4, np.int64)
    for row in range(0, len(places), 20_000):
        cells = (places[row : row + 20_000, None] + np.arange(LENGTH)) * 4
        counts += np.bincount((cells + bases[row : row + 20_000]).ravel(), minlength=len(counts))
    depths = counts.reshape(-1, 4)[LENGTH:-LENGTH]
    reference = genomes(sizes.genome)[0][region * width : (region + 1) * width]
    snps = np.flatnonzero((depths.argmax(axis=1) != reference) & (depths.sum(axis=1) > 4))
    return (snps + region * width).tolist(), int(own.sum()), int(ids[own].sum())


def is_right(sizes: Sizes, calls: list[Calls]) -> bool:
    """The calls are the planted SNPs, and every read was counted exactly once."""
    snps, reads, id_sums = zip(*calls, strict=True)
    total = sizes.batches * sizes.reads
    found = [snp for region in snps for snp in region], sum(reads), sum(id_sums)
    return found == (genomes(sizes.genome)[2].tolist(), total, total * (total - 1) // 2)
