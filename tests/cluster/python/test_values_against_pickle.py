"""Seeded random values come back as they do from plain pickle."""

import decimal
import pickle
import random

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from plasmid import values

SEEDS = range(300)


def both_ways(value):
    return values.loads(values.dumps(value)), pickle.loads(pickle.dumps(value, 5))


def some(dice, rows, choices):
    return dice.choices([*choices, None] if dice.random() < 0.5 else choices, k=rows)


TEXTS = ["", "A", "GATTACA" * 3, "é" * 9]
LEAVES = [
    (pa.int8(), [1, -2]),
    (pa.float64(), [0.5, -0.0]),
    (pa.bool_(), [True, False]),
    (pa.null(), [None]),
    (pa.timestamp("ms", "UTC"), [0, 86400]),
    (pa.month_day_nano_interval(), [(1, 2, 3), (4, 5, 6)]),
    (pa.decimal128(9, 2), [1, 7]),
    (pa.binary(2), [b"AC", b"GT"]),
    *((kind, TEXTS) for kind in (pa.string(), pa.large_binary(), pa.string_view())),
]


def arrow_array(dice, rows, depth=2):
    """A slice, as each of its children is."""
    before, after = dice.choice([0, 0, 1, 9]), dice.choice([0, 0, 2, 70])
    return whole_arrow_array(dice, before + rows + after, depth).slice(before, rows)


def whole_arrow_array(dice, rows, depth):
    def child(count=rows):
        return arrow_array(dice, count, depth - 1)

    def numbers(limit, kind="int32"):
        return pa.array([dice.randrange(limit) for _ in range(rows)], kind)

    mask = dice.choice([None, numbers(2).cast("bool")])
    ends = pa.array(sorted(dice.randrange(9) for _ in range(rows + 1)), "int32")
    runs = sorted({rows, *(dice.randint(0, rows) for _ in range(4))} - {0})
    kind, choices = dice.choice(LEAVES)
    makers = [
        lambda: dice.choice(
            [pa.nulls(rows, kind), *[pa.array(some(dice, rows, choices), kind)] * 4]
        ),
        lambda: pa.DictionaryArray.from_arrays(
            pa.array(some(dice, rows, [2, 1]), "int8"), ["low", "mid", "high"], ordered=True
        ),
        lambda: pa.DictionaryArray.from_arrays(numbers(3), child(4)),
        lambda: pa.ListArray.from_arrays(ends, child(9), mask=mask),
        lambda: pa.ListViewArray.from_arrays(numbers(5), numbers(3), child(9), mask=mask),
        lambda: pa.FixedSizeListArray.from_arrays(child(2 * rows), 2, mask=mask),
        lambda: pa.MapArray.from_arrays(ends, pa.array(range(9)), child(9)),
        lambda: pa.StructArray.from_arrays([child(), child()], ["", "b"], mask=mask),
        lambda: pa.RunEndEncodedArray.from_arrays(pa.array(runs, "int16"), child(len(runs))),
        lambda: pa.UnionArray.from_sparse(numbers(2, "int8"), [child(), child()]),
        lambda: pa.UnionArray.from_dense(
            numbers(2, "int8"), pa.array(range(rows), "int32"), [child(), child()]
        ),
        lambda: pa.opaque((storage := arrow_array(dice, rows, 0)).type, "lab", "read").wrap_array(
            storage
        ),
    ]
    return dice.choice(makers if depth else makers[:1] * 3 + makers[:2])()


def categories(array):
    if isinstance(array, pa.DictionaryArray):
        return array.dictionary.to_pylist()
    if isinstance(array, pa.ExtensionArray):
        return categories(array.storage)
    if isinstance(array, pa.StructArray | pa.UnionArray):
        return [categories(array.field(index)) for index in range(2)]
    return categories(array.values) if array.type.num_fields else None


def check_arrow(dice):
    got, expected = both_ways(arrow_array(dice, dice.choice([0, 1, 5, 20])))
    got.validate(full=True)
    assert got.type == expected.type and repr(got.to_pylist()) == repr(expected.to_pylist())
    assert categories(got) == categories(expected)


DTYPES = ["i2", ">i4", "f2", "g", "c8", "?", "S3", "U2", "M8[D]", ">m8[s]", "O", "V4", "T"]
DTYPES += ["i1,>f8", "M8[s],2i2", "O,i1", np.dtype("i1,f8", align=True)]
DTYPES += [np.dtype("i4", metadata={"unit": "reads"}), np.dtype("i1,i4,i2")[["f2", "f0"]], []]


def check_numpy(dice):
    shape = [dice.choice([0, 1, 3, 3, 4]) for _ in range(dice.randrange(4))]
    array = np.zeros(shape, dice.choice(DTYPES))
    if array.itemsize:
        array[...] = np.arange(array.size, dtype="i4").reshape(shape).astype(array.dtype)
    changes = [
        lambda: array.transpose(dice.sample(range(array.ndim), array.ndim)),
        lambda: array[(*(slice(None, None, dice.choice([1, 2, -1])) for _ in array.shape), ...)],
        lambda: np.broadcast_to(array, (dice.randrange(3), *array.shape)),
    ]
    for change in dice.choices(changes, k=dice.randrange(3)):
        array = change()
    kind = dice.choice([np.ndarray, np.ndarray, np.recarray, np.ma.MaskedArray])
    if kind is np.ma.MaskedArray and array.dtype.kind not in "TV":
        array = np.ma.array(array, mask=np.arange(array.size).reshape(array.shape) % 2)
    elif kind is np.recarray:
        array = array.view(kind)
    got, expected = both_ways(array)
    assert (type(got), got.shape) == (type(expected), expected.shape)
    assert repr(got.tolist()) == repr(array.tolist())
    # Pickle gives some arrays the machine's byte order.
    assert got.dtype in (array.dtype, expected.dtype) and got.dtype.metadata == array.dtype.metadata


POLARS = [
    (pl.Int8, [1, -2]),
    (pl.Int128, [1, 2**100]),
    (pl.Float32, [0.5, float("nan")]),
    (pl.Boolean, [True, False]),
    (pl.Null, [None]),
    (pl.Decimal(9, 2), [decimal.Decimal("1.25")]),
    (pl.Binary, [b"", b"GATTACA" * 3]),
    *((kind, TEXTS) for kind in (pl.String, pl.Categorical, pl.Enum(["unused", *TEXTS]))),
    *((kind, [0, 5]) for kind in (pl.Date, pl.Time, pl.Duration("ms"), pl.Datetime("ns", "UTC"))),
]


def polars_series(dice, rows, depth=2):
    def child(count=rows + 3):
        return polars_series(dice, count, depth - 1)

    kind, choices = dice.choice(POLARS)
    makers = [
        lambda: pl.Series(some(dice, rows + 3, choices), dtype=kind),
        lambda: pl.concat([child(2).implode()] * (rows + 3), rechunk=dice.random() < 0.5),
        lambda: pl.DataFrame({"": child(), dice.choice("b\0"): child()}).to_struct(),
        lambda: polars_series(dice, 2 * rows + 6, 0).reshape((rows + 3, 2)),
        lambda: child().shift(1),
    ]
    return dice.choice(makers if depth else makers[:1])().slice(dice.randrange(4), rows)


def polars_frame(dice):
    rows, names = (
        dice.choice([0, 1, 12]),
        dice.sample(["", "column_0", "column_1", "^a.*$", "*", "a\0b"], 3),
    )
    return pl.DataFrame({name: polars_series(dice, rows) for name in names})


def check_polars(dice):
    got, expected = both_ways(polars_frame(dice))
    assert got.schema == expected.schema and repr(got.rows()) == repr(expected.rows())


PANDAS = ["int8", "Int64", "str", "category", "object", "Sparse[int]", "int64[pyarrow]"]
PANDAS += ["datetime64[ns, UTC]", "timedelta64[s]", "boolean"]


def check_pandas(dice):
    columns = [pd.Series(dice.choices([0, 1], k=9)).astype(dice.choice(PANDAS)) for _ in range(4)]
    frame = pd.concat(columns, axis=1, keys=["", "a", 2, "c"])
    frame.index = dice.choice([frame.index, pd.date_range("2020", periods=9)])
    if keys := dice.sample(["a", "c"], dice.randrange(3)):
        frame = frame.set_index(keys)
    part = frame.iloc[dice.randrange(9) :: dice.choice([1, 2, -1])]
    pd.testing.assert_frame_equal(*both_ways(part))


@pytest.mark.parametrize("check", [check_arrow, check_numpy, check_polars, check_pandas])
def test_a_random_value_comes_back_as_from_pickle(check):
    for seed in SEEDS:
        print("seed", seed)
        check(random.Random(seed))


def test_a_slice_of_runs_keeps_its_categories_and_their_order():
    grades = pa.DictionaryArray.from_arrays([1, 2, 0], ["low", "mid", "high"], ordered=True)
    runs = pa.RunEndEncodedArray.from_arrays([2, 4, 6], grades)
    for array in runs, pa.StructArray.from_arrays([runs, runs], ["a", "b"]):
        got, expected = both_ways(array[3:])
        assert got.equals(expected) and categories(got) == categories(expected)


def test_a_column_whose_bitmap_is_also_its_data_keeps_its_nulls():
    for nulls in pa.nulls(1, pa.int8()), pa.nulls(320, pa.float64())[10:15]:
        assert both_ways(pa.table({"x": nulls}))[0]["x"].null_count == len(nulls)


def test_random_columns_are_those_that_the_library_selects(here):
    for seed in SEEDS:
        dice = random.Random(seed)
        frame = polars_frame(dice)
        names = dice.sample(frame.columns, dice.randrange(4))
        got = here.get_value(here.put_value(frame), columns=names)
        assert list(got.schema.items()) == [(name, frame.schema[name]) for name in names], seed
        assert all(got[name].equals(frame[name]) for name in names), seed

        dense = [pa.array(np.arange(5))] * 3
        columns = dice.choice([dense, [arrow_array(dice, 5, depth=1) for _ in range(3)]])
        table = dice.choice([pa.table, pa.record_batch])(
            columns, frame.columns, metadata={"a": "b"}
        )
        got, expected = here.get_value(here.put_value(table), columns=names), table.select(names)
        assert (type(got), got.num_rows) == (type(expected), 5), seed
        assert got.schema.equals(expected.schema, check_metadata=True), seed
        assert got.to_pydict() == expected.to_pydict(), seed
