"""Slices store only their own rows, and the arrays of other libraries are read in place."""

import copyreg
import importlib.util
import pickle

import ml_dtypes
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from plasmid import values
from support import KIB, store_mappings

ROWS = 20_000
NUMBERS = pa.array(range(ROWS))
TEXTS = [None if n % 7 == 0 else f"the read with number {n:05}" for n in range(ROWS)]
PAIRS = [[n, -n] if n % 5 else None for n in range(ROWS)]
TAGS = pa.array([n % 2 for n in range(ROWS)], pa.int8())
VIEWS = pa.array(TEXTS, pa.string_view())
ARROW = {
    "numbers": NUMBERS,
    "numbers with nulls": pa.array([n if n % 3 else None for n in range(ROWS)], pa.timestamp("s")),
    "booleans": pa.array([n % 3 == 0 if n % 5 else None for n in range(ROWS)]),
    "decimals": pa.array(range(ROWS), pa.decimal128(9, 2)),
    "nulls": pa.nulls(ROWS),
    "strings": pa.array(TEXTS),
    "large bytes": pa.array(TEXTS, pa.large_binary()),
    "views": VIEWS,
    "lists": pa.array(PAIRS),
    "fixed lists": pa.array(PAIRS, pa.list_(pa.int64(), 2)),
    "list views": pa.array(PAIRS, pa.list_view(pa.int64())),
    "lists of views": pa.array([[t, t] if t else None for t in TEXTS], pa.list_(pa.string_view())),
    "structs": pa.StructArray.from_arrays([NUMBERS, VIEWS], ["n", "read"], mask=VIEWS.is_null()),
    "maps": pa.array([[("n", t)] for t in TEXTS], pa.map_(pa.string(), pa.string_view())),
    "categories": pa.array(["A", "C", None, "G"] * (ROWS // 4)).dictionary_encode(),
    "runs": pc.run_end_encode(pc.divide(NUMBERS, 3)),
    "sparse union": pa.UnionArray.from_sparse(TAGS, [NUMBERS, VIEWS]),
    "dense union": pa.UnionArray.from_dense(
        TAGS, NUMBERS.cast("int32"), [NUMBERS, pa.array(TEXTS)]
    ),
    "extension": pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((ROWS, 2, 2))),
}
PARTS = [slice(0, 10), slice(503, 514), slice(ROWS - 9, None), slice(40, 40)]


def is_in_store(address: int) -> bool:
    return any(address in mapping for mapping in store_mappings())


def is_in_place(array: pa.Array) -> bool:
    return all(is_in_store(buffer.address) for buffer in array.buffers() if buffer)


@pytest.mark.parametrize("name", ARROW)
def test_a_slice_of_an_arrow_array_stores_only_its_own_rows(here, name):
    for rows in (ARROW[name][part] for part in PARTS):
        got = here.get_value(ref := here.put_value(rows))
        got.validate(full=True)
        assert got.type == rows.type and got.to_pylist() == rows.to_pylist()
        assert is_in_place(got) and ref.size < 3 * KIB
        assert b"number 00600" not in bytes(here.get(ref))
    assert here.get_value(here.put_value(ARROW[name])).equals(ARROW[name])


def test_a_slice_of_short_string_views_has_no_null_buffer_of_text(here):
    """With one, PyArrow 18 to 21 crash as they hand the array to Polars."""
    got = here.get_value(here.put_value(pa.array(["GAT", TEXTS[1]], pa.string_view())[:1]))
    assert got.to_pylist() == ["GAT"] and len(got.buffers()) == 2


def test_slices_of_tables_and_frames_store_only_their_own_rows(here):
    table = pa.table({name: ARROW[name] for name in ("numbers", "strings", "lists")})
    table = table.replace_schema_metadata({"sample": "7"})
    frame = pd.DataFrame({"read": TEXTS, "n": pd.array(range(ROWS), "int64[pyarrow]")})
    for whole in (table, *table.to_batches(), table["strings"], frame):
        got = here.get_value(ref := here.put_value(rows := whole[500:510]))
        assert got.equals(rows) and type(got) is type(rows) and ref.size < 4 * KIB
    assert here.get_value(here.put_value(table[:1])).schema.metadata == {b"sample": b"7"}


def plain_table() -> pa.Table:
    bases = pa.array(np.arange(3 * ROWS).astype(np.uint8))
    columns = {
        "id": NUMBERS,
        "half": pa.array(np.ones(ROWS, np.float16)),
        "bases": pa.FixedSizeListArray.from_arrays(bases, 3),
    }
    first, *rest = pa.table(columns).schema
    fields = [first.with_nullable(False).with_metadata({"unit": "reads"}), *rest]
    return pa.table(columns, pa.schema(fields, {"sample": "7"}))


@pytest.mark.parametrize("writable", [False, True])
def test_a_table_of_plain_numbers_has_a_short_form_that_loses_nothing(here, there, writable):
    ref = here.put_value(table := plain_table())
    assert b"dense_table" in bytes(here.get(ref))
    for names in (None, ["bases", "id"], ["half"]):
        got = there.get_value(ref, columns=names, writable=writable)
        got.validate(full=True)
        assert got.equals(table.select(names or table.column_names), check_metadata=True)
        for column in got.columns:
            assert column.chunk(0).buffers()[-1].is_mutable == writable
            assert writable or is_in_place(column.chunk(0))


def test_tables_that_are_nearly_plain_lose_nothing_either():
    table = plain_table()
    tensors = {"ARROW:extension:name": "arrow.fixed_shape_tensor"}
    tensors["ARROW:extension:metadata"] = '{"shape": [3]}'
    marked = pa.schema([table.field("bases").with_metadata(tensors)])
    nested = pa.FixedSizeListArray.from_arrays(table["bases"].chunk(0), 2)
    for near in (
        *(table[part] for part in PARTS),
        *(table.append_column("more", column) for column in ARROW.values()),
        pa.concat_tables([table, table]),
        pa.table([table["bases"]], schema=marked),
        pa.table({"nested": nested}),
        table.rename_columns(["same"] * 3),
    ):
        got = values.loads(values.dumps(near))
        assert got.equals(near) and got.schema.equals(near.schema, check_metadata=True)


@pytest.mark.parametrize("name", ["numbers", "strings", "views", "lists", "structs"])
def test_an_arrow_array_is_not_copied_on_its_way_in(name):
    """Nor are the bytes of a slice of numbers or strings."""
    whole = ARROW[name]
    for array in [whole, whole[1001:]] if name in ("numbers", "strings") else [whole]:
        largest = max(values.to_parts(array), key=len)
        address = pa.py_buffer(largest).address
        assert any(b.address <= address < b.address + b.size for b in whole.buffers() if b)


def polars_frame() -> pl.DataFrame:
    numbers = pl.Series(range(ROWS))
    names = (
        "numbers",
        "booleans",
        "decimals",
        "strings",
        "fixed lists",
        "lists of views",
        "structs",
    )
    columns = {name: pl.Series(ARROW[name]) for name in names}
    times = (pl.Date, pl.Time, pl.Duration("us"), pl.Datetime("ms", "Europe/Paris"), pl.Float32)
    return pl.DataFrame(columns | {str(kind): numbers.cast(kind) for kind in times})


@pytest.mark.parametrize("chunks", [1, 3])
def test_a_polars_frame_is_read_in_place(here, there, chunks):
    frame = pl.concat([polars_frame()] * chunks, rechunk=False)
    got = there.get_value(here.put_value(frame))
    assert got.schema == frame.schema and got.equals(frame)
    for column in got:
        buffers = [b for chunk in pa.chunked_array(column).chunks for b in chunk.buffers() if b]
        assert is_in_store(max(buffers, key=len).address), column.name
    got[0, "numbers"] = -1
    assert got[0, "numbers"] == -1 and there.get_value(here.put_value(frame)).equals(frame)


def test_a_polars_slice_stores_only_its_own_rows(here):
    frame = polars_frame()
    for rows in (*(frame[part] for part in PARTS), frame.filter(pl.col("numbers") % 2000 == 1)):
        got = here.get_value(ref := here.put_value(rows))
        assert got.schema == rows.schema and got.equals(rows) and ref.size < 16 * KIB


def test_polars_keeps_the_types_that_arrow_lacks_and_what_is_sorted(here):
    frame = pl.DataFrame(
        [
            pl.Series("enum", ["A", "C"], pl.Enum(["C", "A"])),
            pl.Series("category", ["A", None], pl.Categorical),
            pl.Series("nested", [["A"], []], pl.List(pl.Categorical)),
            pl.Series("wide", [1, 2**100], pl.Int128),
            pl.Series("nothing", [None, None]),
            pl.Series("up", [2, 1]).sort(),
            pl.Series("down", [1, 2]).sort(descending=True),
        ]
    )
    for value in (frame, pl.DataFrame()):
        got = here.get_value(here.put_value(value))
        assert (got.schema, got.flags) == (value.schema, value.flags) and got.equals(value)


def test_a_read_of_one_polars_column_fetches_no_categories(here, there):
    bases = pl.Series(["A", "C"] * 500_000, dtype=pl.Categorical)
    ref = here.put_value(pl.DataFrame({"base": bases, "is_first": bases == "A"}))
    assert there.get_value(ref, columns=["is_first"])["is_first"].sum() == 500_000
    assert there.stats()["received_bytes"] < ref.size / 4


class Depths(np.ndarray):
    def __array_finalize__(self, source):
        self.source = source


class Unit(np.ndarray):
    def __reduce__(self):
        return str, ("its own",)


class Listed(np.ndarray):
    pass


copyreg.pickle(Listed, lambda _: (str, ("its own",)))
GRID = np.arange(6000).reshape(60, 100)


@pytest.mark.filterwarnings("ignore:the matrix subclass")
@pytest.mark.parametrize("writable", [False, True])
@pytest.mark.parametrize("kind", [Depths, np.matrix, ml_dtypes.bfloat16, "M8[s]"])
def test_subclasses_and_foreign_types_of_arrays_are_read_in_place(here, kind, writable):
    whole = GRID.view(kind) if kind in (Depths, np.matrix) else GRID.astype(kind)
    for array in (whole, whole.T, whole[::2, 1::3]):
        got = here.get_value(here.put_value(array), writable=writable)
        assert (type(got), got.dtype) == (type(array), array.dtype) and np.array_equal(got, array)
        assert is_in_store(got.ctypes.data) and got.flags.writeable == writable
        assert getattr(got, "source", None) is None  # As after pickle.


def test_a_subclass_that_pickles_in_its_own_way_still_does(here):
    assert here.get_value(here.put_value([GRID.view(Unit), GRID.view(Listed)])) == ["its own"] * 2


class Reads:
    """Pickle cannot take it, and it is built over the memory that it is given."""

    def __init__(self, bases):
        self.bases = memoryview(bases)


@pytest.mark.parametrize("writable", [False, True])
def test_a_registered_type_is_read_in_place(here, writable):
    values.register(Reads, lambda reads: (Reads, (pickle.PickleBuffer(reads.bases),)))
    first, second = here.get_value(here.put_value([Reads(b"GATTACA")] * 2), writable=writable)
    assert first is second and first.bases == b"GATTACA" and first.bases.readonly != writable
    assert is_in_store(np.asarray(first.bases).ctypes.data)
    with pytest.raises(TypeError, match="memoryview"):
        pickle.dumps(first)
    with pytest.raises(TypeError, match="expected a class"):
        values.register(first, repr)


def test_the_values_of_version_1_still_load():
    """Each names a function of the package."""

    def stored(name: bytes, *arguments) -> bytes:
        call = b"cplasmid.values\n%b\n%bR." % (name, pickle.dumps(arguments, 3)[2:-1])
        return b"".join(values.join_sections([[call]]))

    masked = values.loads(stored(b"_masked", np.arange(2), np.array([True, False]), None, True))
    assert masked.tolist() == [None, 1] and masked.hardmask
    assert values.loads(stored(b"_broadcast", np.arange(2), (2, 2))).tolist() == [[0, 1]] * 2


@pytest.fixture
def torch():
    if not importlib.util.find_spec("torch"):
        pytest.skip("PyTorch takes a gigabyte, so only `make pythons TORCH=1` installs it")
    return importlib.import_module("torch")


def test_a_slice_of_a_tensor_stores_only_its_own_elements(here, torch):
    whole = torch.arange(300_000.0).reshape(500, 20, 30)
    parts = [whole[7], whole[3:5, ::2, 4], whole[1, 2, 3], whole[:0], whole[9].T]
    parts += [whole[1, :, :1].expand(4000, 20, 30), whole[2].to(torch.bfloat16), whole[3] > 0]
    parts += [(whole[4, 0] * 1j).conj(), (whole[4, 0] * 1j).conj().imag]
    for part in parts:
        got = here.get_value(ref := here.put_value(part))
        assert got.dtype == part.dtype and torch.equal(got, part) and ref.size < 4 * KIB
    assert here.get_value(here.put_value(whole[9].T)).stride() == (1, 30)
    whole.resize_(400_000)


@pytest.mark.parametrize("writable", [False, True])
def test_a_tensor_is_read_in_place_and_nobody_else_sees_writes_to_it(here, torch, writable):
    tensors = [torch.arange(100_000), torch.ones(50_000), torch.ones(3)]
    ref = here.put_value(tensors)
    mine = here.get_value(ref, writable=writable)
    assert all(is_in_store(tensor.data_ptr()) for tensor in mine[:2])
    for tensor, original in zip(mine, tensors, strict=True):
        assert torch.equal(tensor.add_(1), original + 1)
    assert all(map(torch.equal, here.get_value(ref), tensors))
    assert all(map(torch.equal, values.loads(values.dumps(tensors)), tensors))


def test_a_model_and_special_tensors_keep_what_pickle_keeps(here, torch):
    model, tagged = torch.nn.Linear(300, 200), torch.ones(2, requires_grad=True)
    tagged.tag = "depth"
    special = [torch.eye(3).to_sparse(), torch.empty(3, device="meta")]
    got, tag, (sparse, meta) = here.get_value(here.put_value((model, tagged, special)))
    assert type(got.weight) is torch.nn.Parameter and is_in_store(got.weight.data_ptr())
    assert (tag.tag, tag.requires_grad, sparse.is_sparse, meta.is_meta) == ("depth", *[True] * 3)
    for one in (model, got):
        one(torch.ones(300)).sum().backward()
        torch.optim.SGD(one.parameters(), lr=0.1).step()
    assert torch.equal(got.weight, model.weight)


def test_a_tensor_that_has_no_memory_is_left_to_pickle(torch):
    ones = torch.ones(5000, requires_grad=True)
    (zero,) = torch.autograd.grad(torch.sgn(ones).sum(), ones)
    (emptied := torch.ones(5000)).untyped_storage().resize_(0)

    def outcome(way, tensor):
        try:
            return way.loads(way.dumps(tensor)).shape
        except RuntimeError:
            return None

    for tensor in zero, emptied:
        assert outcome(values, tensor) == outcome(pickle, tensor)


IN_PLACE = pytest.mark.xfail(
    reason="journal/bugs/client-large-tensors-cannot-grow.md", raises=RuntimeError
)


@pytest.mark.parametrize("size", [0, 3, pytest.param(100_000, marks=IN_PLACE)])
def test_a_tensor_can_grow(here, torch, size):
    for writable in False, True:
        got = here.get_value(here.put_value(torch.arange(size)), writable=writable)
        assert torch.equal(got.resize_(size + 9)[:size], torch.arange(size))
