"""Gets of ranges, and tables read by columns."""

import asyncio
import random
import signal
import time

import numpy as np
import pytest

import plasmid
from faults import TIMEOUT
from plasmid.aio import AsyncStore
from support import KIB, MIB, flip_bit, frozen, random_bytes, wait_until_empty

BLOCK = 60 * KIB


def received(store: plasmid.Store) -> int:
    return store.stats()["received_bytes"]


@pytest.mark.parametrize("size", [0, 1, 5000, 256 * KIB, 256 * KIB + 1, 10 * BLOCK, 3 * MIB + 7])
def test_a_range_has_the_objects_bytes_on_any_node(here, there, size):
    data, dice = random_bytes(size), random.Random(size)
    edges = [n for n in (0, 1, BLOCK - 1, BLOCK, BLOCK + 1, size - 1, size) if 0 <= n <= size]
    edges += [dice.randint(0, size) for _ in range(3)]
    for start, end in ((a, b) for a in edges for b in edges if a <= b):
        ref = here.put(data)
        for store in (there, here):
            view = store.get(ref, offset=start, length=end - start)
            assert view == data[start:end]
            assert view.readonly
        assert there.get(ref, offset=start) == data[start:]
        here.free(ref)


def test_only_the_bytes_of_a_range_move_and_they_go_with_the_view(here, there):
    data = random_bytes(40 * MIB)
    ref = here.put(data)
    view = there.get(ref, offset=20 * MIB, length=100)
    assert received(there) == 100
    before = received(there)
    assert there.get(ref, offset=BLOCK, length=BLOCK) == data[BLOCK : 2 * BLOCK]
    assert received(there) - before == BLOCK
    assert not there.contains(ref)
    assert here.locations(ref) == [here.node]
    here.free(ref)
    assert view == data[20 * MIB :][:100]
    view.release()
    wait_until_empty(here, there)


def test_many_ranges_of_many_objects_come_in_order_and_move_little_more(here, there):
    dice = random.Random(1)
    datas = [random_bytes(size) for size in (0, 3000, 200 * KIB, 5 * MIB, 30 * MIB)]
    objects = dict(zip(here.put_many(datas), datas, strict=True))
    ranges = [(ref, 0, None) for ref in list(objects)[:2]]
    for ref in dice.choices(list(objects), [1, 2, 5, 50, 300], k=600):
        offset = dice.randint(0, ref.size)
        ranges.append((ref, offset, min(int(dice.expovariate(1 / 20_000)), ref.size - offset)))
    ranges += ranges[:20]
    wanted = [objects[ref][offset:][:length] for ref, offset, length in ranges]
    assert here.get_ranges(ranges) == wanted
    assert there.get_ranges(iter(ranges)) == wanted
    assert received(there) <= 1.01 * sum(map(len, wanted))
    assert there.get_ranges([]) == []


def test_ranges_keep_their_alignment(here, there):
    ref = here.put(bytes(MIB))
    views = there.get_ranges([(ref, 3, 5), (ref, 1024, 7), (ref, 70_001, 1)])
    assert [np.frombuffer(view, np.uint8).ctypes.data % 64 for view in views] == [3, 0, 70_001 % 64]


def test_each_of_many_ranges_fails_by_itself(here, there):
    freed, ref = here.put_many([bytes(MIB), b"0123456789"])
    here.free(freed)
    with pytest.raises(plasmid.ObjectFreed) as caught:
        there.get_ranges([(freed, 1, 1), (ref, 8, 3), (ref, 2, 3)])
    kinds = [type(result) for result in caught.value.results]
    assert kinds == [plasmid.ObjectFreed, plasmid.InvalidArgument, memoryview]
    assert caught.value.results[2] == b"234"
    for bad in (ref, (ref, 1), (1, 2, 3), (ref, 1.5, 1), (ref, 2**64, 1)):
        with pytest.raises(TypeError):
            there.get_ranges([bad])


def test_an_object_that_does_not_fit_is_read_in_ranges(here, there):
    data = random_bytes(48 * MIB)
    ref = here.put(data)
    there.put(bytes(56 * MIB))
    for start in range(0, len(data), 4 * MIB):
        assert there.get(ref, offset=start, length=4 * MIB) == data[start : start + 4 * MIB]


def test_a_range_outlasts_its_connection_and_can_be_written_privately(here, there):
    data = random_bytes(MIB)
    ref = here.put(data)
    views = [store.get(ref, offset=70_001, length=9000) for store in (here, there)]
    for view in views:
        mine = plasmid._native.copy_on_write(view)
        assert mine == data[70_001:79_001]
        mine[0] ^= 1
    there.close()
    assert views == [data[70_001:79_001]] * 2


@pytest.mark.parametrize(
    ("offset", "length"), [(11, None), (5, 6), (-1, 1), (0, -1), (2**62, 2**62)]
)
def test_a_range_outside_the_object_is_refused(here, offset, length):
    with pytest.raises(plasmid.InvalidArgument, match=r"it has 10 bytes|negative"):
        here.get(here.put(bytes(10)), offset=offset, length=length)


@pytest.mark.parametrize("reader", [0, 1])
def test_damage_fails_only_the_ranges_that_have_it(start_cluster, reader):
    cluster = start_cluster(2, timeout=TIMEOUT)
    data = random_bytes(4 * MIB)
    ref, store = cluster.connect(0).put(data), cluster.connect(reader)
    flip_bit(cluster.nodes[0], data, 3 * MIB)
    assert store.get(ref, offset=MIB, length=MIB) == data[MIB : 2 * MIB]
    with pytest.raises(plasmid.ObjectCorrupt):
        store.get(ref, offset=3 * MIB, length=1)


@pytest.mark.parametrize("fault", ["damage", "kill", "freeze"])
@pytest.mark.parametrize("of_job", [False, True])
def test_a_range_comes_from_another_holder(start_cluster, fault, of_job):
    cluster = start_cluster(4, timeout=TIMEOUT)
    owner, data = cluster.connect(0), random_bytes(4 * MIB)
    job = owner.job("ranges") if of_job else None
    [ref] = owner.scatter([data], [cluster.names[1]], copies=2, job=job)
    reader = next(n for n in (2, 3) if cluster.names[n] not in owner.locations(ref))
    home = cluster.nodes[1]
    flip_bit(home, data, MIB + 5) if fault == "damage" else getattr(home, fault)()
    assert cluster.connect(reader).get(ref, offset=MIB, length=MIB) == data[MIB : 2 * MIB]


def test_a_range_fails_as_a_whole_get_does(start_cluster, start_owner):
    cluster = start_cluster(3, timeout=TIMEOUT)
    reader = cluster.connect(2)
    owner, (freed, ref), _ = start_owner(cluster.nodes[0], cluster.nodes[1], MIB, 2 * MIB)
    reader.free(freed)
    with pytest.raises(plasmid.ObjectFreed):
        reader.get(freed, offset=5, length=5)
    with frozen(cluster.nodes[1]):
        with pytest.raises(plasmid.Timeout):
            reader.get(ref, 0.05, offset=5, length=5)
        with pytest.raises(plasmid.ObjectLost):
            reader.get(ref, offset=5, length=5)
    assert len(reader.get(ref, offset=5, length=5)) == 5
    owner.send_signal(signal.SIGSTOP)
    time.sleep(TIMEOUT)  # Only the clock ends the holder's lease.
    with pytest.raises(plasmid.OwnerDied):
        reader.get(ref, offset=5, length=5)
    wait_until_empty(reader)


def test_a_spilled_object_is_read_by_ranges_where_it_has_no_room(start_cluster, scratch):
    cluster = start_cluster(2, spill_dir=scratch)
    here, data = cluster.connect(0), random_bytes(24 * MIB)
    ref = here.put(data)
    with here.get(here.put(bytes(48 * MIB))):
        for store in (here, cluster.connect(1)):
            assert store.get(ref, 60, offset=MIB + 1, length=5 * MIB) == data[MIB + 1 :][: 5 * MIB]


def test_ranges_and_a_whole_get_run_side_by_side(here, there, background):
    data = random_bytes(16 * MIB)
    for _ in range(10):
        ref = here.put(data)
        starts = range(0, len(data), 2 * MIB)
        parts = [background(there.get, ref, offset=start, length=2 * MIB) for start in starts]
        assert there.get(ref) == data
        assert b"".join(part.result() for part in parts) == data
        here.free(ref)


def wide_table(kind: str):
    pa = pytest.importorskip("pyarrow")
    numbers = {f"n{i}": np.arange(200_000) * i for i in range(16)}
    names = [None if row % 7 == 0 else f"gene {row}" for row in range(200_000)]
    table = pa.table({**numbers, "name": names, "tags": [[1], []] * 100_000}, metadata={"a": "b"})
    if kind == "polars":
        return pytest.importorskip("polars").from_arrow(table)
    chunked = pa.concat_tables([table[:50_000], table[50_000:]])
    return {"table": table, "batch": table.to_batches()[0], "chunked": chunked}[kind]


@pytest.mark.parametrize("kind", ["table", "batch", "chunked", "polars"])
@pytest.mark.parametrize("writable", [False, True])
def test_only_the_chosen_columns_of_a_table_move(here, there, kind, writable):
    table = wide_table(kind)
    ref, names = here.put_value(table), ["name", "n3", "tags"]
    assert there.get_value(ref, columns=names, writable=writable).equals(table.select(names))
    assert received(there) < ref.size / 4
    assert here.get_value(ref, columns=names).schema == table.select(names).schema
    with pytest.raises(plasmid.InvalidArgument, match="no column named 'n99'; it has 'n0'"):
        there.get_value(ref, columns=["n99"])


def test_columns_are_chosen_from_other_frames_and_from_nothing_else(here, there):
    pd, pl, pa = map(pytest.importorskip, ["pandas", "polars", "pyarrow"])
    frame = pd.DataFrame({"a": [1, 2], "b": ["x", "y"]})
    assert there.get_value(here.put_value(frame), columns=["b"]).equals(frame[["b"]])
    mixed = pl.DataFrame({"a": [1, 2], "b": pl.Series(["x", "y"], dtype=pl.Categorical)})
    assert there.get_value(here.put_value(mixed), columns=["b", "a"]).rows() == [("x", 1), ("y", 2)]
    many = pa.table({f"c{i}": [i] for i in range(10_000)})
    assert there.get_value(here.put_value(many), columns=["c777"]).equals(many.select(["c777"]))
    for value in (5, [many], np.arange(5)):
        with pytest.raises(plasmid.InvalidArgument, match="needs a table"):
            there.get_value(here.put_value(value), columns=["a"])
    with pytest.raises(plasmid.InvalidArgument, match="not a Python value"):
        there.get_value(here.put(bytes(MIB)), columns=["a"])


def test_asyncio_has_ranges_columns_and_locations(here, there):
    table, data = wide_table("table"), random_bytes(MIB)
    refs = [here.put(data), here.put_value(table)]

    async def read(store: AsyncStore) -> None:
        assert await store.get(refs[0], offset=99_999, length=3) == data[99_999:100_002]
        assert await store.get_ranges([(refs[0], 9, 2), (refs[0], 1, 1)]) == [data[9:11], data[1:2]]
        assert (await store.get_value(refs[1], columns=["n2"])).equals(table.select(["n2"]))
        assert await store.locations_many(refs) == [[here.node]] * 2

    asyncio.run(read(AsyncStore(there)))
