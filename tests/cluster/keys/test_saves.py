"""Saving a job to a directory, and loading it. tests/cluster/datasets/test_s3.py has buckets."""

import asyncio
import shutil
import time
from pathlib import Path

import pytest

import plasmid
from faults import TIMEOUT
from support import (
    KIB,
    MIB,
    contents_of,
    demand_all_room,
    frozen,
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
