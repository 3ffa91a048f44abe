"""Python values, whose arrays are used where they lie."""

import asyncio
import collections
import ctypes
import dataclasses
import os
import pickle
import random
import tracemalloc

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import plasmid
from plasmid import values
from support import KIB, MIB, process_status, random_bytes, store_mappings, wait_until_empty

GRID = np.arange(600 * 500).reshape(600, 500)
ARRAYS = {
    "plain": GRID,
    "fortran": np.asfortranarray(GRID),
    "strided": GRID[::2, ::3],
    "times": GRID.astype("datetime64[s]")[:, ::2],
    "records": np.ones(1001, dtype=[("base", "S1"), ("depth", "<u4")]),
    "odd length": np.ones(3, np.uint8),
}


def is_in_store(address: int) -> bool:
    return any(address in mapping for mapping in store_mappings())


@pytest.mark.parametrize(
    "value", [None, "", {"reads": [1, 2.5, b"AC"]}, bytes(MIB), bytearray(MIB), "é" * MIB], ids=type
)
def test_a_value_comes_back_on_another_node(here, there, value):
    got = there.get_value(here.put_value(value))
    assert got == value and type(got) is type(value)


def test_arrays_come_back_in_place_aligned_and_read_only(here, there):
    for name, array in there.get_value(here.put_value(ARRAYS)).items():
        assert np.array_equal(array, ARRAYS[name]) and array.dtype == ARRAYS[name].dtype, name
        assert is_in_store(array.ctypes.data) and array.ctypes.data % 64 == 0, name
        with pytest.raises(ValueError):
            array.flags.writeable = True


def test_arrays_with_no_buffer_of_their_own_come_back_too(here):
    arrays = [np.array([{}, "a"]), np.empty((0, 3)), np.ma.array([1, 2], mask=[0, 1])]
    assert repr(here.get_value(here.put_value(arrays))) == repr(arrays)


@pytest.mark.parametrize("kind", ["int64", "datetime64[s]", "object"])
def test_a_broadcast_array_is_not_expanded(here, kind):
    array = np.broadcast_to(GRID[:5, None, ::2].astype(kind), (5, 1000, 250))
    got = here.get_value(ref := here.put_value(array))
    assert np.array_equal(got, array) and got.strides[1] == 0 and ref.size < 64 * KIB


@pytest.mark.parametrize("is_hard", [False, True])
@pytest.mark.parametrize("name", ARRAYS)
def test_a_masked_array_keeps_its_mask_and_comes_back_in_place(here, name, is_hard):
    data = ARRAYS[name]
    array = np.ma.array(data, mask=np.ones(data.shape, bool), hard_mask=is_hard)
    array.mask.flat[0], array.fill_value = False, data.flat[1]
    got = here.get_value(here.put_value(array))
    assert repr(got) == repr(array) and np.array_equal(got.data, data)
    assert got.hardmask == is_hard and is_in_store(got.data.ctypes.data)
    got.fill_value = data.flat[2]


class Tagged(np.ndarray):
    pass


def test_a_value_loses_only_what_the_documents_say_that_pickle_loses(here, tmp_path):
    def kept(value: dict) -> list:
        frame, tagged, (whole, part), mapped = value.values()
        tags = [getattr(one, "tag", None) for one in (frame, tagged)]
        return [frame.attrs, type(tagged), tags, np.shares_memory(whole, part), mapped.filename]

    frame, tagged = pd.DataFrame(GRID), GRID.view(Tagged)
    frame.tag = tagged.tag = frame.attrs["source"] = "f.csv"
    mapped = np.memmap(tmp_path / "mapped", mode="w+", shape=10)
    value = {"frame": frame, "tagged": tagged, "pair": (GRID, GRID[:10]), "mapped": mapped}
    expected = [{"source": "f.csv"}, Tagged, [None, None], False, None]
    assert kept(here.get_value(here.put_value(value))) == expected
    assert kept(pickle.loads(pickle.dumps(value))) == expected


@pytest.mark.parametrize(
    "objects",
    [
        np.array([{}, "a"]),
        memoryview(np.array([{}, "a"])),
        np.zeros(3, [("depth", "u4"), ("gene", "O")]),
        np.zeros(3, [("when", "M8[s]"), ("gene", "O")]),
        np.array(["GATTACA" * 9], np.dtypes.StringDType()),
        (ctypes.py_object * 2)({}, "a"),
    ],
    ids=["array", "view", "records", "records with times", "strings", "ctypes"],
)
def test_a_buffer_of_python_objects_is_refused(here, objects):
    for call in (here.put_many, here.put_joined, lambda both: here.scatter(both, [here.node] * 2)):
        with pytest.raises(plasmid.InvalidArgument, match="put_value"):
            call([b"sound", objects])
    with pytest.raises(plasmid.InvalidArgument, match="put_value"):
        here.put(objects)
    wait_until_empty(here)


@pytest.mark.parametrize(
    "columns",
    [
        GRID.T,
        memoryview(GRID.T),
        pickle.PickleBuffer(GRID.T),
        GRID.astype("datetime64[s]").T,
        pd.DataFrame({"start": [1, 2, 3], "end": [10, 20, 30]}).to_numpy(),
    ],
    ids=["array", "view", "pickle buffer", "times", "frame"],
)
def test_a_buffer_in_fortran_order_is_refused_by_every_call(here, columns):
    def calls(store) -> list:
        return [
            lambda: store.put(columns),
            lambda: store.put_many([b"sound", columns]),
            lambda: store.put_joined([b"sound", columns]),
            lambda: store.scatter([b"sound", columns], [here.node] * 2),
        ]

    for call in calls(here):
        with pytest.raises(plasmid.InvalidArgument, match=r"Fortran order.*put_value"):
            call()
    for call in calls(plasmid.aio.AsyncStore(here)):
        with pytest.raises(plasmid.InvalidArgument, match=r"Fortran order.*put_value"):
            asyncio.run(call())
    wait_until_empty(here)


def test_an_array_that_is_in_both_orders_is_put(here):
    for array in (GRID[:1].T, np.asfortranarray(GRID[:, :1]), np.empty((0, 3), order="F")):
        assert here.get(here.put(array)) == array.tobytes()


def test_buffers_that_only_resemble_those_of_python_objects_are_put(here):
    for array in (np.ones(3, [("Offset", "u4"), ("O", "S1")]), GRID.astype("datetime64[s]")):
        assert here.get(here.put(array)) == array.tobytes()


def test_an_arrow_table_comes_back_in_place_aligned_and_read_only(here, there):
    table = pa.table({"position": GRID.ravel(), "base": ["A", None, "GT"] * (GRID.size // 3)})
    got = there.get_value(here.put_value(table))
    assert got.equals(table)
    buffers = [b for column in got.columns for b in column.chunk(0).buffers() if b]
    assert all(is_in_store(b.address) and b.address % 64 == 0 for b in buffers)
    assert not any(buffer.is_mutable for buffer in buffers)


def test_a_data_frame_comes_back_in_place(here, there):
    frame = pd.DataFrame({"depth": GRID.ravel(), "when": GRID.ravel().astype("datetime64[s]")})
    got = there.get_value(here.put_value(frame))
    assert got.equals(frame)
    assert all(is_in_store(got[name].to_numpy().ctypes.data) for name in got)


Lane = collections.namedtuple("Lane", "depths")


def test_large_buffers_are_not_copied_on_the_way_in_or_out(here):
    array, blob = np.ones(16 * MIB, np.uint8), bytes(16 * MIB)
    lanes = np.ones(17 * MIB, np.uint8)
    tracemalloc.start()
    try:
        here.put_value(blob)
        values.to_parts([Lane(lanes[:-1]), Lane(lanes[1:]), Lane(None)])
        here.get_value(here.put_value({"array": array}))
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < MIB


def test_a_large_value_adds_nothing_to_the_resident_size_by_which_dask_kills(here):
    before = process_status(os.getpid(), "RssShmem") * KIB
    assert here.get_value(here.put_value(np.ones(32 * MIB, np.uint8)), writable=True).all()
    assert process_status(os.getpid(), "RssShmem") * KIB < before + 4 * MIB


def test_an_array_keeps_its_object_pinned_until_it_goes(here):
    ref = here.put_value(GRID)
    rows = [here.get_value(ref, writable=writable)[-1] for writable in (False, True)]
    here.free(ref)
    while rows:
        here.free(here.put(bytes(GRID.nbytes)))
        assert np.array_equal(rows.pop(), GRID[-1])
    wait_until_empty(here)


def test_nobody_else_sees_writes_to_a_writable_value(here, there):
    before, ref, after = here.put(b"before"), here.put_value(GRID), here.put(b"after")
    mine = here.get_value(ref, writable=True)
    assert is_in_store(mine.ctypes.data) and mine.ctypes.data % 64 == 0
    mine += 1
    assert np.array_equal(mine, GRID + 1)
    assert np.array_equal(here.get_value(ref, writable=True), GRID)
    assert np.array_equal(there.get_value(ref), GRID)
    assert here.get_many([before, after], verify=True) == [b"before", b"after"]


def test_a_library_that_ignores_the_read_only_flag_harms_nobody(cluster, here, start_worker):
    refs = here.put_value(np.arange(9)), here.put_value(pa.table({"n": GRID.ravel()}))
    script = """
        import ctypes
        store, refs = plasmid.connect(sys.argv[1]), list(map(plasmid.Ref.parse, sys.argv[2:]))
        read = lambda: (
            store.get_value(refs[0]),
            store.get_value(refs[1], columns=["n"])["n"].chunk(0).to_numpy(),
        )
        for array in (written := read()):
            ctypes.memset(array.ctypes.data, 1, 1)
        print([int(array[0]) for array in (*written, *read())])
    """
    worker = start_worker(script, cluster.nodes[0].socket, *refs)
    assert worker.communicate()[0].strip() == "[1, 1, 0, 0]"


def test_many_values_leave_mappings_for_drafts(here):
    view = here.get(here.put_value(np.arange(9)))
    held = [values.loads(view) for _ in range(33_000)]
    with here.create(KIB):
        assert held[-1][8] == 8


STRAY_WRITE = """
    import ctypes, numpy, os, resource
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    store, ref = plasmid.connect(sys.argv[1]), plasmid.Ref.parse(sys.argv[2])
    view = store.get(ref)
    {set_up}
    array = plasmid.values.loads(view)
    ctypes.memset(array.ctypes.data, 1, 1)
    print(array[0], array[-1], plasmid.values.loads(view)[0], flush=True)
"""


@pytest.mark.parametrize("size", [9, 99_999])
@pytest.mark.parametrize(
    "set_up",
    [
        "resource.setrlimit(resource.RLIMIT_AS, (1 << 62, -1))",
        "resource.setrlimit(resource.RLIMIT_DATA, (1 << 62, -1))",
        "store.close()",
        "os.fork() and sys.exit(os.wait()[1] != 0)",
        "small = store.get(store.put_value(numpy.arange(9)));"
        "held = [plasmid.values.loads(small) for _ in range(33_000)]",
        "view = store.get(store.put_joined([bytes(64), view]))[64:]",
    ],
    ids=["ulimit -v", "ulimit -d", "closed", "forked", "many values", "part of an object"],
)
def test_a_library_may_ignore_the_read_only_flag_anywhere(
    cluster, here, start_worker, set_up, size
):
    ref = here.put_value(np.arange(size))
    worker = start_worker(STRAY_WRITE.format(set_up=set_up), cluster.nodes[0].socket, ref)
    assert worker.communicate()[0] == f"1 {size - 1} 0\n"


@pytest.mark.parametrize(("limit", "used"), [("RLIMIT_DATA", "VmData"), ("RLIMIT_AS", "VmSize")])
def test_a_value_beyond_a_limit_on_memory_raises(cluster, here, start_worker, limit, used):
    script = f"""
        import numpy, re, resource
        view = plasmid.connect(sys.argv[1]).get(plasmid.Ref.parse(sys.argv[2]))
        used = int(re.search(r"{used}:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
        resource.setrlimit(resource.{limit}, (used + (4 << 20), -1))
        try:
            plasmid.values.loads(view)
        except plasmid.SystemFailure as error:
            print(error)
    """
    worker = start_worker(script, cluster.nodes[0].socket, here.put_value(np.zeros(8 << 20, "u1")))
    assert "ulimit" in worker.communicate()[0]


class Refilled:
    """It travels through a buffer that it shares with others."""

    def __init__(self, scratch, number):
        self.scratch, self.number = scratch, number

    def __getstate__(self):
        self.scratch[:] = self.number
        return {"numbers": self.scratch[:]}


@pytest.mark.parametrize("size", [4, 10 * MIB])
def test_objects_may_pickle_themselves_through_one_buffer(here, size):
    scratch = np.empty(size, np.uint8)
    got = here.get_value(here.put_value([Refilled(scratch, number) for number in range(3)]))
    assert [each.numbers.mean() for each in got] == [0, 1, 2]
    assert all(is_in_store(each.numbers.ctypes.data) for each in got)


class NextPart(Refilled):
    def __getstate__(self):
        return Refilled(self.scratch, next(self.number)).__getstate__()


def test_a_value_is_pickled_only_once(here):
    scratch, stream = np.empty(10 * MIB, np.uint8), iter(range(9))
    got = here.get_value(here.put_value([NextPart(scratch, stream) for _ in range(3)]))
    assert [each.numbers.mean() for each in got] == [0, 1, 2]
    assert next(stream) == 3


Lane = collections.namedtuple("Lane", "depths")


@dataclasses.dataclass(frozen=True, slots=True)
class Track:
    depths: np.ndarray


@pytest.mark.parametrize("kind", [Lane, Track])
def test_what_the_standard_library_pickles_is_not_copied_by_its_writer(here, kind):
    value = [kind(np.full(4 * MIB, number, np.uint8)) for number in range(3)]
    tracemalloc.start()
    try:
        ref = here.put_value(value)
        assert tracemalloc.get_traced_memory()[1] < 4 * MIB
    finally:
        tracemalloc.stop()
    assert [each.depths.mean() for each in here.get_value(ref)] == [0, 1, 2]


def test_many_values_can_be_scattered_and_gathered(here, there):
    refs = here.scatter(map(values.dumps, range(100)), [there.node] * 100)
    assert here.get_values(refs) == list(range(100))


@pytest.mark.parametrize(
    "data",
    [b"", pickle.dumps("plain"), values.dumps(GRID)[:-1], values.dumps(1)[:8] + b"\xff" * 8],
    ids=["empty", "pickle", "cut short", "absurd count"],
)
def test_bytes_that_are_no_value_are_refused(here, data):
    with pytest.raises(plasmid.InvalidArgument, match="not a Python value"):
        here.get_value(here.put(data))


def test_what_cannot_be_pickled_or_cannot_fit_leaves_nothing(here):
    with pytest.raises(TypeError):
        here.put_value([GRID, (n for n in ())])
    with pytest.raises(plasmid.StoreFull):
        here.put_value(np.zeros(65 * MIB, np.uint8))
    wait_until_empty(here)


@pytest.mark.parametrize("largest", [0, 100, 40 * KIB, MIB])
def test_joined_parts_make_one_object(here, there, largest):
    sizes = random.Random(largest)
    parts = [random_bytes(sizes.choice([0, sizes.randint(0, largest)])) for _ in range(40)]
    ref = here.put_joined(parts, copies=2, detached=True)
    here.close()
    assert there.get(ref, verify=True) == b"".join(parts)
    assert len(there.locations(ref)) >= 2


class Bases(bytearray):
    def __reduce_ex__(self, protocol):
        return Bases.from_exporter, (pickle.PickleBuffer(self),)

    @staticmethod
    def from_exporter(buffer):
        return Bases(memoryview(buffer).obj)


@pytest.mark.parametrize("writable", [False, True])
def test_a_class_may_rebuild_itself_from_its_buffers_exporter(here, writable):
    value = [Bases(b"GATTACA"), Bases(), Bases(b"AC")]
    assert here.get_value(here.put_value(value), writable=writable) == value


@pytest.mark.parametrize("end", ["fork", "close", "kill"])
def test_a_view_can_be_loaded_as_writable_without_its_connection(cluster, start_worker, end):
    script = """
        import numpy, time
        from plasmid import values
        store = plasmid.connect(sys.argv[1])
        view = store.get(store.put_value(numpy.arange(100_000)))
        if sys.argv[2] == "fork" and os.fork():
            sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
        if sys.argv[2] == "close":
            store.close()
        if sys.argv[2] == "kill":
            os.kill(int(sys.argv[3]), 9)
        while not store._has_ended():
            time.sleep(0.01)
        mine = values.loads(view, writable=True)
        mine += 1
        assert (mine == values.loads(view) + 1).all()
        print("loaded", flush=True)
    """
    node = cluster.nodes[0]
    worker = start_worker(script, node.socket, end, node.pid)
    assert "loaded" in str(worker.communicate()[0]) and worker.returncode == 0
    if end == "kill":
        node.kill()


def test_writable_values_leave_no_pages_resident(cluster, here, start_worker):
    refs = [here.put_value(np.full(200_000, n, np.uint8)) for n in range(200)]
    script = """
        import numpy
        store = plasmid.connect(sys.argv[1])
        shared = lambda: int(open("/proc/self/status").read().split("RssShmem:")[1].split()[0])
        for ref in sys.argv[2:]:
            store.get_value(plasmid.Ref.parse(ref), writable=True).sum()
        print(shared())
    """
    assert (
        int(start_worker(script, cluster.nodes[0].socket, *refs).communicate()[0]) * KIB < 8 * MIB
    )


def place_in_file(address: int) -> tuple[str, int]:
    with open("/proc/self/maps") as mappings:
        for span, _, offset, _, inode, *_ in map(str.split, mappings):
            start, end = (int(each, 16) for each in span.split("-"))
            if start <= address < end:
                return inode, int(offset, 16) + address - start
    raise AssertionError("it is not mapped")


def test_memmaps_and_records_are_read_in_place(here, tmp_path):
    ramp = np.arange(6000)
    np.save(tmp_path / "ramp.npy", ramp)
    dated = ramp.view([("when", "M8[s]", (2,)), ("depth", "i8")])
    mapped = np.load(tmp_path / "ramp.npy", mmap_mode="r")
    records = ramp.view("i4,i4").view(np.recarray)
    for array in mapped, mapped[::2], records, dated, dated[::2], dated.view(np.recarray):
        ref = here.put_value(array)
        got, by_pickle = here.get_value(ref), pickle.loads(pickle.dumps(array))
        assert (type(got), got.dtype, got.shape) == (type(array), by_pickle.dtype, array.shape)
        assert got.tobytes() == array.tobytes()
        whole = np.frombuffer(here.get(ref), np.uint8)
        (file, start), (same, offset) = map(place_in_file, (whole.ctypes.data, got.ctypes.data))
        assert same == file and start <= offset <= start + ref.size - got.nbytes


def test_only_unwritten_pages_leave_the_resident_memory(here):
    here.put(b"so that the next object starts within a page")
    expected = bytearray(random_bytes(32 * MIB + 5))
    mapping = plasmid._native.copy_on_write(here.get(here.put(expected)))
    for place in 0, 4096, 5 * MIB, 32 * MIB + 4:
        mapping[place] = expected[place] = expected[place] ^ 1
    assert bytes(mapping) == expected
    before = process_status(os.getpid(), "RssShmem")
    plasmid._native.drop_unwritten(mapping)
    assert (before - process_status(os.getpid(), "RssShmem")) * KIB > 24 * MIB
    assert bytes(mapping) == expected
