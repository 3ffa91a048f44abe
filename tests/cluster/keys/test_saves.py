"""Saving a job to a directory, and loading it. tests/cluster/datasets/test_s3.py has buckets."""

import asyncio
import itertools
import shutil
import threading
import time
from functools import partial
from pathlib import Path

import pytest

import plasmid
from faults import TIMEOUT
from plasmid.filesystem import PlasmidFileSystem
from support import (
    KIB,
    MIB,
    contents_of,
    demand_all_room,
    frozen,
    in_parallel,
    pattern,
    wait_until,
    wait_until_empty,
)

DATA = {"s7/chr1": b"GATTACA", "empty": b"", "é": pattern(1, 3 * MIB)}
PIECES = [[(0, b"A"), (2, b"CC"), (0, b"")], [(2, b"G" * 300)]]


def contents(store, job) -> dict[str, bytes]:
    return {key: bytes(store.get(ref)) for key, ref in store.keys(job).items()}


def read(store, shuffle, partition: int) -> list[tuple[int, bytes]]:
    return [(producer, bytes(view)) for producer, view in store.read_shuffle(shuffle, partition)]


@pytest.fixture
def job(here):
    job = here.job("cohort", copies=2, quota="40MiB")
    here.put_many(DATA.values(), job=job, keys=DATA)
    return job


def test_a_loaded_job_has_the_same_label_settings_and_keys(start_cluster, here, job, scratch):
    unnamed = here.put(b"TTAGGG", job=job)
    here.save(job, scratch / "nights/1")
    other = start_cluster(2)
    with other.connect(0) as loader:
        loaded = loader.load(str(scratch / "nights/1"))
    store = other.connect(1)
    for each in (loaded, *store.jobs()):
        assert (each, each.label, each.detached) == (loaded, "cohort", True)
        assert (each.copies, each.quota) == (2, 40 * MIB)
    assert contents(store, loaded) == DATA | {unnamed.id: b"TTAGGG"}
    assert store.put(b"GATTACA", job=loaded, key="s7/chr1") in store.refs(loaded)


def test_a_job_may_be_larger_than_any_store(start_cluster, scratch):
    store = start_cluster(4, store="16MiB").connect(0)
    saved = {str(index): pattern(index, 200 * KIB + index) for index in range(160)}
    with store.job("cohort", copies=1) as job:
        store.scatter(saved.values(), store.nodes() * 40, job=job, keys=saved)
        store.save(job, scratch)
    assert contents(store, store.load(scratch)) == saved


def test_shuffles_come_back_in_a_smaller_cluster(start_cluster, here, job, scratch):
    for name, written in (("whole", PIECES), ("begun", PIECES[:1])):
        shuffle = here.shuffle(job, name, producers=2, partitions=3)
        for producer, pieces in enumerate(written):
            here.write_shuffle(shuffle, producer, pieces)
    here.save(job, scratch)
    store = start_cluster(2).connect(0)
    loaded = store.load(scratch)
    for name in ("whole", "begun"):
        shuffle = store.shuffle(loaded, name, producers=2, partitions=3)
        assert set(shuffle.nodes) == set(store.nodes())
        assert store.write_shuffle(shuffle, 0, [(1, b"other")]) is False
        assert store.write_shuffle(shuffle, 1, PIECES[1]) is (name == "begun")
        assert read(store, shuffle, 0) == [(0, b"A"), (0, b"")]
        assert read(store, shuffle, 2) == [(0, b"CC"), (1, b"G" * 300)]
    assert contents(store, loaded) == DATA


def test_a_save_replaces_the_last_one_and_nothing_else(here, job, scratch):
    (scratch / "notes").write_text("mine")
    here.save(job, scratch)
    here.free(here.lookup(job, "é"))
    here.save(job, scratch)
    assert sum(map(len, contents_of(scratch).values())) < KIB
    assert (scratch / "notes").read_text() == "mine"
    assert contents(here, here.load(scratch)).keys() == {"s7/chr1", "empty"}


@pytest.mark.parametrize("parts", [1, 2])
def test_a_key_that_is_overwritten_during_a_save_is_in_it(cluster, here, scratch, parts):
    files = PlasmidFileSystem(cluster.nodes[1].socket, overwrite=True)
    job, keys = here.job("zarr", copies=1), [f"chunk{number}" for number in range(200)]
    here.put_many([key.encode().ljust(64 * KIB) for key in keys], job=job, keys=keys)
    saved = threading.Event()

    def overwrite() -> None:
        for turn, key in enumerate(itertools.cycle(keys)):
            if saved.is_set():
                return
            files.pipe_file(f"{job.id}/{key}", f"{key} {turn}".encode().ljust(64 * KIB))

    def save() -> None:
        try:
            for night, number in itertools.product(range(5), range(parts)):
                here.save(job, scratch / str(night), part=(number, parts))
        finally:
            saved.set()

    in_parallel(overwrite, save)
    here.end_job(job)
    for night in range(5):
        found = contents(here, loaded := here.load(scratch / str(night)))
        assert [key for key in keys if not found.get(key, b"").startswith(f"{key} ".encode())] == []
        here.end_job(loaded)


def test_a_save_that_fails_leaves_the_last_one(start_cluster, scratch):
    cluster = start_cluster(2, store="16MiB", timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    store.put_many([bytes(MIB)] * 4, job=job)
    store.save(job, scratch)
    before = contents_of(scratch)
    store.scatter([b"GATTACA"], cluster.names[1:], job=job)
    cluster.nodes[1].kill()
    with pytest.raises(plasmid.ObjectLost):
        store.save(job, scratch)
    store.end_job(job)
    with pytest.raises(plasmid.JobEnded):
        store.save(job, scratch)
    assert contents_of(scratch) == before


@pytest.mark.parametrize("file", ["*.manifest", "*.pack"])
@pytest.mark.parametrize("harm", ["flip", "cut", "extend", "remove"])
def test_a_damaged_save_is_refused_by_name_and_leaves_no_job(here, there, job, scratch, file, harm):
    here.save(job, scratch)
    here.end_job(job)
    (path,) = scratch.glob(file)
    data = path.read_bytes()
    flipped = data[:-20] + bytes([data[-20] ^ 1]) + data[-19:]
    path.write_bytes({"flip": flipped, "cut": data[:-1]}.get(harm, data + b"\0"))
    if harm == "remove":
        path.unlink()
    with pytest.raises((plasmid.ObjectCorrupt, plasmid.InvalidArgument), match=path.name):
        here.load(scratch)
    wait_until(lambda: there.jobs() == [], "no job is left")
    wait_until_empty(here, there)


def test_a_load_that_is_killed_leaves_no_job(cluster, here, job, scratch, start_worker):
    here.save(job, scratch)
    here.end_job(job)
    with frozen(cluster.nodes[1]), frozen(cluster.nodes[2]):
        script = "plasmid.connect(sys.argv[1]).load(sys.argv[2])"
        loader = start_worker(script, cluster.nodes[0].socket, scratch)
        assert wait_until(here.jobs, "the load has begun")[0].label == "loading cohort"
        loader.kill()
        wait_until(lambda: here.jobs() == [], "its job has ended")


def test_a_loaded_job_is_no_orphan_once_its_loader_has_gone(start_cluster, here, job, scratch):
    here.save(job, scratch)
    cluster = start_cluster(3, store="8MiB", timeout=TIMEOUT, orphan_time=TIMEOUT, full_timeout=1)
    loaded = cluster.connect(0).load(scratch)
    cluster.nodes[0].kill()
    stores = cluster.connect(1), cluster.connect(2)
    time.sleep(3 * TIMEOUT)
    for store in stores:
        with pytest.raises(plasmid.StoreFull):
            demand_all_room(store)
    assert contents(stores[0], loaded) == DATA


@pytest.mark.parametrize("url", ["", "gs://bucket/night", "a\0b"])
def test_a_bad_url_is_refused(here, job, url):
    for call in (lambda: here.save(job, url), lambda: here.load(url)):
        with pytest.raises(plasmid.InvalidArgument, match="directory or under s3"):
            call()


def test_asyncio_saves_and_loads(cluster, here, job, scratch):
    async def main():
        async with await plasmid.aio.connect(cluster.nodes[1].socket) as store:
            await store.save(job, scratch)
            return await store.load(scratch)

    assert contents(here, asyncio.run(main())) == DATA


def test_an_asyncio_load_that_is_cancelled_just_as_it_ends_leaves_no_job(here, job, scratch):
    here.save(job, scratch)
    here.end_job(job)

    async def main():
        load = asyncio.create_task(plasmid.aio.AsyncStore(here).load(scratch))
        await asyncio.sleep(0)
        wait_until(lambda: [it.label for it in here.jobs()] == ["cohort"], "its thread has ended")
        time.sleep(0.1)  # Without this, the cancellation might still reach the call itself.
        load.cancel()
        with pytest.raises(asyncio.CancelledError):
            await load

    asyncio.run(main())
    wait_until(lambda: here.jobs() == [], "its job has ended")


def save_in_parts(store, job, place, numbers, count: int = 3) -> list[bool]:
    return [store.save(job, place, part=(number, count)) for number in numbers]


@pytest.mark.parametrize("at_once", [True, False])
@pytest.mark.parametrize("count", [3, 12])
def test_parts_share_a_save_and_a_load(start_cluster, scratch, at_once, count):
    def in_parts(cluster, call) -> list:
        stores = [cluster.connect(number % len(cluster.nodes)) for number in range(count)]
        calls = [partial(call, store, (number, count)) for number, store in enumerate(stores)]
        return in_parallel(*calls) if at_once else [each() for each in reversed(calls)]

    store = (cluster := start_cluster(3, store="16MiB")).connect(0)
    saved = {str(index): pattern(index, 30 * KIB * index) for index in range(24)}
    job = store.job("cohort")
    store.scatter(saved.values(), store.nodes() * 8, job=job, keys=saved)
    shuffle = store.shuffle(job, "by-region", producers=2, partitions=3)
    for producer, pieces in enumerate(PIECES):
        store.write_shuffle(shuffle, producer, pieces)
    are_whole = in_parts(cluster, lambda store, part: store.save(job, scratch, part=part))
    assert any(are_whole) and (at_once or are_whole.index(True) == count - 1)
    written = sum(map(len, contents_of(scratch).values()))
    assert 0 < written - sum(map(len, saved.values())) < 32 * KIB

    store = (cluster := start_cluster(2, store="32MiB")).connect(0)
    loads = in_parts(cluster, lambda store, part: store.load(scratch, part=part))
    (loaded,) = store.jobs()
    assert set(loads) == {loaded} and (loaded.label, loaded.detached) == ("cohort", True)
    assert at_once or all(each.label.startswith("loading cohort") for each in loads[:-1])
    assert contents(store, loaded) == saved and len(store.refs(loaded)) == len(saved)
    shuffle = store.shuffle(loaded, "by-region", producers=2, partitions=3)
    assert read(store, shuffle, 2) == [(0, b"CC"), (1, b"G" * 300)]


def test_old_parts_never_bring_back_an_old_state(here, job, scratch):
    many = {f"k{index}": pattern(index, 100 * KIB) for index in range(90)}
    here.put_many(many.values(), job=job, keys=many)
    here.save(job, scratch)
    shuffle = here.shuffle(job, "by-region", producers=2, partitions=3)
    here.write_shuffle(shuffle, 1, PIECES[1])
    assert save_in_parts(here, job, scratch, [0, 1, 1]) == [False] * 3
    with here.load(scratch) as loaded:
        assert contents(here, loaded) == DATA | many
    changed = {key: key.encode() for key in list(many)[::4]}
    here.free([here.lookup(job, key) for key in (*changed, "é")])
    here.put_many(changed.values(), job=job, keys=changed)
    here.write_shuffle(shuffle, 0, PIECES[0])
    max(scratch.glob("*2-*.pack"), key=lambda path: path.stat().st_size).unlink()
    assert save_in_parts(here, job, scratch, [2]) == [True]
    assert not list(scratch.glob("plasmid-*01-*.pack"))
    loaded = here.load(scratch)
    assert contents(here, loaded) == {"s7/chr1": b"GATTACA", "empty": b""} | many | changed
    shuffle = here.shuffle(loaded, "by-region", producers=2, partitions=3)
    assert read(here, shuffle, 2) == [(0, b"CC"), (1, b"G" * 300)]


def test_the_files_of_a_save_that_never_ended_go_with_a_later_one(here, job, scratch):
    assert save_in_parts(here, job, scratch, [0, 1]) == [False] * 2
    for _ in range(2):
        here.save(job, scratch)
    assert sorted(path.suffix for path in scratch.iterdir()) == [".manifest", ".pack", ".spare"]


def test_a_save_that_is_copied_over_others_is_the_one_that_loads(here, job, scratch):
    for _ in range(3):
        here.save(job, scratch / "archive")
    for night in range(4):
        here.put(b"ACGT", job=job, key=str(night))
        here.save(job, scratch / str(night))
        shutil.copytree(scratch / str(night), scratch / "archive", dirs_exist_ok=True)
        with here.load(scratch / "archive") as loaded:
            assert contents(here, loaded) == contents(here, job)


def test_the_highest_spare_is_the_last_save_though_a_manifest_was_lost(here, job, scratch):
    for _ in range(2):
        here.save(job, scratch)
    (scratch / "plasmid.manifest").unlink()
    here.put(b"ACGT", job=job, key="new")
    here.save(job, scratch)
    shutil.copy(max(scratch.glob("*.spare")), scratch / "plasmid.manifest")
    assert contents(here, here.load(scratch)) == DATA | {"new": b"ACGT"}


def test_a_first_save_whose_last_part_was_killed_ends_when_that_is_run_again(here, job, scratch):
    assert save_in_parts(here, job, scratch, [0, 1, 2]) == [False, False, True]
    (scratch / "plasmid.manifest").unlink()  # As if only the spare had been written.
    assert save_in_parts(here, job, scratch, [2]) == [True]
    assert contents(here, here.load(scratch)) == DATA


def test_a_part_of_a_load_that_has_failed_is_run_again(here, there, job, scratch):
    here.save(job, scratch)
    here.end_job(job)
    (pack,) = scratch.glob("*.pack")
    pack.write_bytes((sound := pack.read_bytes())[:-1] + bytes([sound[-1] ^ 1]))
    failed = []
    for number in range(2):
        try:
            there.load(scratch, part=(number, 2))
        except plasmid.ObjectCorrupt:
            failed.append(number)
    assert len(failed) == 1 and [it.label[:14] for it in here.jobs()] == ["loading cohort"]
    pack.write_bytes(sound)
    loaded = here.load(scratch, part=(failed[0], 2))
    assert [it.label for it in here.jobs()] == ["cohort"] and contents(here, loaded) == DATA
    assert len(here.refs(loaded)) == len(DATA)


def test_a_load_never_ends_without_what_an_earlier_part_has_loaded(start_cluster, scratch):
    cluster = start_cluster(2, timeout=TIMEOUT)
    store = cluster.connect(0)
    data = {f"s{number}": pattern(number, 64 * KIB) for number in range(100)}
    with store.job("cohort", copies=1) as job:
        store.put_many(data.values(), job=job, keys=data)
        for number in range(2):
            store.save(job, scratch, part=(number, 2))
    loading = store.load(scratch, part=(0, 2))
    doomed = [ref for ref in store.refs(loading) if ref.home == cluster.names[1]]
    cluster.nodes[1].restart()
    store.free(doomed)  # As `plasmid jobs --accept-loss` does.
    with pytest.raises(plasmid.ObjectLost, match=f"--end {loading.id}"):
        store.load(scratch, part=(1, 2))
    assert [it.label for it in store.jobs()] == [loading.label]
    store.end_job(loading)
    store.load(scratch, part=(0, 2))
    assert contents(store, store.load(scratch, part=(1, 2))) == data


@pytest.mark.parametrize("part", [(2, 2), (0, 0), (-1, 2), (0, 10_001), (0, 2**32 + 2)])
def test_a_bad_part_is_refused(here, job, scratch, part):
    for call in (partial(here.save, job), here.load):
        with pytest.raises(plasmid.InvalidArgument, match="1 to 10000 parts"):
            call(scratch, part=part)


def test_a_save_of_format_1_still_loads(here, scratch):
    shutil.copytree(Path(__file__).with_name("save_format_1"), scratch / "save")
    job = here.load(scratch / "save")
    assert (job.label, job.copies, job.quota) == ("cohort", 2, 8 * MIB)
    found = contents(here, job)
    assert (found.pop("s7/chr1"), found.pop("é")) == (b"GATTACA", b"")
    assert found.pop("large") == b"ACGT" * 65_537
    assert list(found.values()) == [b"no key"]
    shuffle = here.shuffle(job, "by-region", producers=2, partitions=3)
    assert read(here, shuffle, 2) == [(0, b"CC"), (1, b"G" * 300)]
