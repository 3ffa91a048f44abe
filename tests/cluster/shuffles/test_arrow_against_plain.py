"""Random tables come through `partition` and `concat` as through plain PyArrow."""

import datetime
import decimal
import random

import numpy as np
import pyarrow as pa
import pytest

import plasmid.arrow

TEXTS = ["", "é", "chr1", *(f"a name too long for a view {number}" for number in range(9))]
LEAVES = {
    pa.null(): [None],
    pa.bool_(): [False, True],
    pa.int8(): range(-3, 9),
    pa.uint64(): [0, 1, 2**63, 2**64 - 1],
    **dict.fromkeys([pa.float16(), pa.float32()], (0.5, -1.0, float("inf"))),
    pa.decimal128(9, 2): [decimal.Decimal("1.50"), decimal.Decimal(-7)],
    pa.timestamp("ms"): [datetime.datetime(year, 1, 1) for year in (1960, 2020)],
    pa.binary(2): [b"AC", b"GT"],
    pa.binary_view(): [text.encode() for text in TEXTS],
    **dict.fromkeys([pa.string(), pa.large_string(), pa.string_view()], TEXTS),
}
SHAPES = ["list", "large", "view", "fixed", "map", "struct", "sparse", "dense", "codes", "runs"]


def array_of(shape: random.Random, rng: random.Random, count: int, depth: int) -> pa.Array:
    """`shape` draws its type, and `rng` its values. It is a slice, as are all its children."""
    skipped = rng.choice([0, 0, 3, 8])
    return _whole(shape, rng, count + skipped + rng.choice([0, 2]), depth).slice(skipped, count)


def _whole(shape: random.Random, rng: random.Random, count: int, depth: int) -> pa.Array:
    def child(size: int, depth: int = depth - 1) -> pa.Array:
        return array_of(shape, rng, size, depth)

    def numbers(below: int, kind: str = "int32") -> pa.Array:
        return pa.array([rng.randrange(below) for _ in range(count)], kind)

    nulls = pa.array([rng.random() < 0.2 for _ in range(count)], pa.bool_())
    ends = pa.array(np.cumsum([0, *numbers(3).to_pylist()]), pa.int32())
    match shape.choice(SHAPES + ["leaf", "fixed"] * 2) if depth > 0 else "leaf":
        case "list":
            return pa.ListArray.from_arrays(ends, child(2 * count), mask=nulls)
        case "large":
            return pa.LargeListArray.from_arrays(ends, child(2 * count), mask=nulls)
        case "view":
            return pa.ListViewArray.from_arrays(numbers(5), numbers(3), child(7), mask=nulls)
        case "fixed":
            return pa.FixedSizeListArray.from_arrays(child(2 * count), 2, mask=nulls)
        case "map":
            keys = pa.array(rng.choices(TEXTS, k=2 * count), pa.string())
            return pa.MapArray.from_arrays(ends, keys, child(2 * count), mask=nulls)
        case "struct":
            return pa.StructArray.from_arrays([child(count), child(count)], "ab", mask=nulls)
        case "sparse":
            return pa.UnionArray.from_sparse(numbers(2, "int8"), [child(count), child(count)])
        case "dense":
            places = pa.array(range(count), pa.int32())
            return pa.UnionArray.from_dense(
                numbers(2, "int8"), places, [child(count), child(count)]
            )
        case "codes":
            codes = pa.array(numbers(100).to_numpy(), pa.int8(), mask=np.array(nulls))
            return pa.DictionaryArray.from_arrays(codes, child(100), ordered=shape.random() < 0.3)
        case "runs":
            return pa.RunEndEncodedArray.from_arrays(range(2, count + 3, 2), child(count // 2 + 1))
    kind = shape.choice(list(LEAVES))
    return pa.array(rng.choices([None, *LEAVES[kind]], k=count), kind)


def table_of(seed: int, rng: random.Random, first: int) -> pa.Table:
    batches = []
    for count in rng.choices([0, 1, 9, 40], k=rng.randint(1, 3)):
        shape = random.Random(seed)
        columns = {name: array_of(shape, rng, count, depth) for depth, name in enumerate("abcd")}
        batches.append(
            pa.record_batch({"row": pa.array(range(first, first + count), "i8")} | columns)
        )
        first += count
    return pa.Table.from_batches(batches)


@pytest.mark.parametrize("seeds", [range(first, first + 60) for first in (0, 60, 120)], ids=str)
def test_random_tables_keep_their_rows_and_equal_keys_meet(monkeypatch, seeds):
    for seed in seeds:
        rng = random.Random(seed)
        for limit in ("_TAKEN_BYTES", "_JOINED_BYTES", "_SMALL_DICTIONARY_BYTES"):
            monkeypatch.setattr(plasmid.arrow, limit, rng.choice([1, 2000, 1 << 30]))
        tables, count = [table_of(seed, rng, first) for first in (0, 1000)], rng.choice([1, 3, 20])
        written = [plasmid.arrow.partition(table, "a", count) for table in tables]
        assert written == [plasmid.arrow.partition(table, "a", count) for table in tables], seed
        whole = plasmid.arrow.concat([(0, plasmid.arrow.to_piece(tables[0]))])
        assert whole.to_pylist() == tables[0].to_pylist(), seed
        places, rows = {}, []
        for number, pieces in enumerate(zip(*written, strict=True)):
            (part := plasmid.arrow.concat(pieces)).validate(full=True)
            assert part["row"].to_pylist() == sorted(part["row"].to_pylist()), seed
            assert all(places.setdefault(key, number) == number for key in part["a"].to_pylist())
            rows += part.to_pylist()
        assert sorted(rows, key=lambda it: it["row"]) == pa.concat_tables(tables).to_pylist(), seed
