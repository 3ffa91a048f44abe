"""plasmid.arrow, which shuffles tables by columns."""

import datetime
import decimal
import itertools
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import plasmid
import plasmid.arrow

DAYS = [None, *(datetime.datetime(year, 1, 1) for year in range(1965, 1975))]


def partitions_of(values: pa.Array | pa.ChunkedArray, count: int = 64) -> list[int]:
    table = pa.table({"key": values, "row": np.arange(len(values))})
    places = {
        row: number
        for number, piece in plasmid.arrow.partition(table, "key", count)
        for row in plasmid.arrow.concat([(0, piece)])["row"].to_pylist()
    }
    return [places[row] for row in range(len(values))]


def test_equal_keys_meet_and_every_row_arrives_once_in_order(here, there):
    random = np.random.default_rng(0)
    genes = [None if n == 3 else f"gene {n}" for n in random.zipf(1.5, 30_000) % 500]
    table = pa.table({"gene": genes, "strand": random.random(30_000) < 0.5, "row": range(30_000)})
    shuffle = here.shuffle(here.job("j"), "s", 3, 2000)
    for producer in range(3):
        own = table.slice(producer * 10_000, 10_000)
        for store in (here, there):  # The second attempt's bytes must be the same.
            pieces = plasmid.arrow.partition(own, ["gene", "strand"], 2000)
            assert pieces == plasmid.arrow.partition(own.to_batches()[0], ["gene", "strand"], 2000)
            assert store.write_shuffle(shuffle, producer, pieces) == (store is here)
    parts = [plasmid.arrow.concat(there.read_shuffle(shuffle, number)) for number in range(2000)]
    assert pa.concat_tables(parts).sort_by("row").equals(table)
    assert all(part.equals(part.sort_by("row")) for part in parts)
    groups = [len(part.group_by(["gene", "strand"]).aggregate([])) for part in [table, *parts]]
    assert groups[0] == sum(groups[1:])
    assert max(groups[1:]) < 10


@pytest.mark.parametrize(
    ("values", "kinds"),
    [
        ([5, None, -1, 0, 100], [pa.int8(), pa.int32(), pa.int64()]),
        (["a", "", None, "chr1"], [pa.string(), pa.large_string(), pa.binary(), pa.string_view()]),
        ([0.5, None, float("nan"), 0.0], [pa.float32(), pa.float64()]),
        ([datetime.date(2020, 1, 2), None, datetime.date(1, 1, 1)], [pa.date32()]),
        ([decimal.Decimal("1.50"), None, decimal.Decimal("7.25")], [pa.decimal128(5, 2)]),
        (
            [None, *(decimal.Decimal(number) / 2 for number in range(-9, 9))],
            [pa.decimal128(5, 1), pa.decimal128(38, 30), pa.decimal256(70, 60)],
        ),
        (DAYS, [pa.timestamp(unit) for unit in ("s", "ms", "us", "ns")]),
        ([day and day.date() for day in DAYS], [pa.date32(), pa.date64()]),
        ([datetime.time(hour) for hour in range(9)], [pa.time32("s"), pa.time64("ns")]),
        ([datetime.timedelta(day) for day in range(9)], [pa.duration("s"), pa.duration("us")]),
    ],
)
def test_a_key_goes_to_one_partition_however_it_is_stored(values, kinds):
    plain = pa.array(values, kinds[0])
    places = partitions_of(plain)
    assert len(set(places)) > 1
    for kind in kinds:
        assert partitions_of(pa.array(values, kind)) == places
    assert partitions_of(plain.dictionary_encode()) == places
    assert partitions_of(pa.chunked_array([plain[1:], plain[:1]])) == [*places[1:], places[0]]
    assert partitions_of(plain[1:]) == places[1:]


@pytest.mark.parametrize("taken", [1, 30_000, 1 << 30])
def test_a_piece_has_only_its_own_rows_however_many_are_taken_at_once(monkeypatch, taken):
    monkeypatch.setattr(plasmid.arrow, "_TAKEN_BYTES", taken)
    keys = np.random.default_rng(0).zipf(1.5, 5000)
    table = pa.table({"key": keys, "text": [f"{n:040}" for n in range(5000)], "list": [[1]] * 5000})
    pieces = plasmid.arrow.partition(table, "key", 50)
    assert plasmid.arrow.concat(pieces).sort_by("text").equals(table)
    assert sum(len(piece) for _, piece in pieces) < table.nbytes + 50 * 1024


def test_partitions_stay_the_same_across_releases():
    assert partitions_of(pa.array([1, 2, None]), 1000) == [789, 730, 535]
    assert partitions_of(pa.array(["chr1", "chrX"]), 1000) == [143, 621]
    assert len({*partitions_of(pa.array([0.0, -0.0]), 1000)}) == 1


@pytest.mark.parametrize(("by", "count"), [("none", 2), ([], 2), ("lists", 2), ("id", 0)])
def test_bad_columns_are_refused(by, count):
    with pytest.raises(plasmid.InvalidArgument):
        plasmid.arrow.partition(pa.table({"id": [1], "lists": [[1]]}), by, count)


def shuffled(tables: list, by: object = "key", count: int = 3) -> list[pa.Table]:
    written = [plasmid.arrow.partition(table, by, count) for table in tables]
    return [plasmid.arrow.concat(pieces) for pieces in zip(*written, strict=True)]


def test_a_set_of_columns_is_sorted():
    table = pa.table({name: np.arange(99) * ord(name) for name in "hgfedcba"})
    expected = plasmid.arrow.partition(table, sorted(table.column_names), 9)
    assert plasmid.arrow.partition(table, set(table.column_names), 9) == expected
    assert plasmid.arrow.partition(table, table.column_names, 9) != expected


def test_concat_has_all_rows_when_a_read_goes_on_after_an_error(here):
    shuffle = here.shuffle(here.job("j"), "s", 3, 1)
    for producer in range(3):
        here.write_shuffle(
            shuffle, producer, plasmid.arrow.partition(pa.table({"p": [producer]}), "p", 1)
        )
    pieces = here.read_shuffle(shuffle, 0)
    reader, errors = pieces._reader, [None, None, plasmid.ObjectLost("at the second piece")]

    def take():
        if errors and (error := errors.pop(0)):
            raise error
        return reader.take()

    pieces._reader = SimpleNamespace(take=take, prepare=reader.prepare)
    with pytest.raises(plasmid.ObjectLost):
        plasmid.arrow.concat(pieces)
    assert plasmid.arrow.concat(pieces)["p"].to_pylist() == [0, 1, 2]


@pytest.mark.parametrize("name", ["pos", "key", None])
def test_no_row_gets_the_index_label_of_another(name):
    places = [range(first, first + 4) for first in range(0, 76, 4)] + [[77, 76, 79, 78]] * bool(
        name
    )
    frames = [pd.DataFrame({"key": list(it)}, pd.Index(it, name=name)) for it in places]
    frames = [part.to_pandas() for part in shuffled(list(map(pa.table, frames)), count=19)]
    assert 4 in map(len, frames)
    for frame in frames:
        assert list(frame.index) == list(frame["key"] if name else range(len(frame)))
        assert frame.index.name == name and list(frame) == ["key"]


def test_whole_frames_keep_their_named_index_through_to_piece():
    frames = [
        pd.DataFrame({"a": [at, at + 1]}, pd.RangeIndex(at, at + 2, name="pos")) for at in (4, 0)
    ]
    table = plasmid.arrow.concat((0, plasmid.arrow.to_piece(pa.table(it))) for it in frames)
    assert table.to_pandas().equals(pd.concat(frames))


@pytest.mark.parametrize(
    "one, other",
    [
        (pa.array([None, None]), pa.array(["A", None])),
        (pa.array([1, 2], pa.int8()), pa.array([1, 2**40])),
        (pa.array(["A", "C"]).dictionary_encode(), pa.array(["A", "G"], pa.large_string())),
        (
            pa.array(pd.Categorical(["0", "1"])),
            pa.array(pd.Categorical(list(map(str, range(200))))),
        ),
        (pa.array(DAYS, pa.timestamp("s")), pa.array(DAYS, pa.timestamp("us"))),
    ],
)
def test_producers_may_differ_in_width_unit_and_encoding(one, other):
    parts = shuffled([pa.table({"key": it, "tags": [[]] * len(it)}) for it in (one, other)])
    assert all(part.schema == parts[0].schema for part in parts)
    keys = [part["key"].to_pylist() for part in parts]
    assert Counter(itertools.chain(*keys)) == Counter(one.to_pylist() + other.to_pylist())
    assert sum(len(set(each)) for each in keys) == len({*itertools.chain(*keys)})


@pytest.mark.parametrize("other", [{"key": [1.0]}, {"key": ["1"]}, {"key": [1], "more": [2]}])
def test_producers_that_differ_in_more_are_refused(other):
    with pytest.raises(plasmid.InvalidArgument, match="producer"):
        shuffled([pa.table({"key": [1]}), pa.table(other)])


def test_a_piece_has_only_its_own_part_of_a_large_dictionary_that_has_no_order():
    names = pa.array([f"read-{number:012d}" for number in range(9000)]).dictionary_encode()
    table = pa.table({"key": names, "mates": pa.ListArray.from_arrays(range(9001), names)})
    pieces = plasmid.arrow.partition(table, "key", 100)
    assert sum(len(piece) for _, piece in pieces) < 2 * table.nbytes
    assert sorted(plasmid.arrow.concat(pieces).to_pylist(), key=str) == table.to_pylist()
    ranks = pd.Categorical(names.to_pylist(), names.to_pylist()[::-1], ordered=True)
    for part in shuffled([pa.table({"key": ranks[:50]}), pa.table({"key": ranks[50:]})]):
        assert part.to_pandas()["key"].dtype == ranks.dtype


def test_a_table_that_is_too_large_for_one_batch_is_taken_from_in_several(monkeypatch):
    monkeypatch.setattr(plasmid.arrow, "_JOINED_BYTES", 50_000)
    table = pa.table({"key": range(1000), "read": ["A" * 100] * 1000})
    (part,) = shuffled([pa.Table.from_batches(table.to_batches(100))], count=1)
    assert part.equals(table) and 1 < part["read"].num_chunks < 5


@pytest.mark.parametrize(
    "kind, ordered, entries",
    [
        (pa.float16(), False, [[10.0, 95.0], [50.0]]),
        (pa.string(), True, [["lo", "hi"], ["lo", "mid", "hi"]]),
        (pa.int64(), False, [range(100), range(100, 200)]),
    ],
)
def test_chunks_may_have_dictionaries_that_cannot_be_made_one(kind, ordered, entries):
    def chunk(own):
        codes = pa.array(range(len(own)), pa.int8())
        return pa.DictionaryArray.from_arrays(codes, pa.array(own, kind), ordered=ordered)

    column = pa.chunked_array(map(chunk, entries))
    (part,) = shuffled([pa.table({"key": column})], count=1)
    assert part["key"].chunks == column.chunks


@pytest.mark.parametrize("narrow, wide", [("Float32", "Float64"), ("Int8", "Int64")])
def test_pandas_narrows_no_column_that_concat_has_widened(narrow, wide):
    value = 0.1 if wide == "Float64" else 2**60 + 1
    types = [{"a": narrow, "b": wide}, {"a": wide, "b": narrow}]
    rows = [{"key": [0], "a": [1], "b": [value]}, {"key": [1], "a": [value], "b": [1]}]
    frames = [pd.DataFrame(row).astype(kind) for row, kind in zip(rows, types, strict=True)]
    (part,) = shuffled(list(map(pa.table, frames)), count=1)
    assert part.to_pandas().equals(pd.concat(frames, ignore_index=True))


def test_an_index_that_one_producers_filter_has_dropped_is_dropped_for_all():
    table = pa.table(pd.DataFrame({"key": [1, 2, 3]}, pd.RangeIndex(5, 8, name="pos")))
    for tables in ([table, table.slice(1)], [table.slice(1), table]):
        (part,) = shuffled(tables, count=1)
        assert part.to_pandas().equals(pa.concat_tables(tables).to_pandas())
