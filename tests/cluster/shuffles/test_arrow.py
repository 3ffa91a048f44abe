"""plasmid.arrow, which shuffles tables by columns."""

import datetime
import decimal

import numpy as np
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
