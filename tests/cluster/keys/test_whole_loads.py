"""A save that succeeds can be loaded, and a load that succeeds has what was saved."""

import os
from pathlib import Path

import pytest

import plasmid
from support import KIB, MIB, pattern, wait_until

DATA = {key: pattern(ord(key), 5 * MIB) for key in "abcd"}  # A pack each.


def contents(store, job) -> dict[str, bytes]:
    return {key: bytes(store.get(ref)) for key, ref in store.keys(job).items()}


@pytest.fixture
def place(here, scratch):
    with here.job("cohort", copies=1) as job:
        here.put_many(DATA.values(), job=job, keys=DATA)
        here.save(job, scratch)
    return scratch


def test_a_load_keeps_what_a_user_has_put_between_its_parts(here, there, place):
    mine = here.put(b"a result", job=here.load(place, part=(0, 2)))
    job = there.load(place, part=(1, 2))
    assert here.get(mine) == b"a result" and contents(here, job) == DATA


@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_load_never_ends_with_other_bytes_under_a_key(here, place, is_loaded):
    job = here.load(place, part=(0, 2))
    loaded = here.keys(job)
    key = next(key for key in DATA if (key in loaded) == is_loaded)
    here.free([loaded[key]] if is_loaded else [])
    other = here.put(b"other", job=job, key=key)
    with pytest.raises(plasmid.KeyExists):
        here.load(place, part=(1, 2))
    here.free(other)
    here.put(DATA[key], job=job, key=key)
    assert contents(here, here.load(place, part=(1, 2))) == DATA


def test_the_parts_of_a_load_refuse_two_saves_from_one_place(here, place, tmp_path):
    first = here.load(place, part=(0, 2))
    with here.job("cohort") as job:
        here.put(b"GATTACA", job=job, key="later")
        here.save(job, place)
        here.save(job, tmp_path)
    with pytest.raises(plasmid.InvalidArgument, match=f"--end {first.id}"):
        here.load(f"{place}/.", part=(1, 2))
    assert here.jobs() == [first]
    for source in (tmp_path, place):
        here.load(source, part=(0, 2))
        assert contents(here, here.load(source, part=(1, 2))) == {"later": b"GATTACA"}
        here.end_job(first)


def test_a_load_gives_an_object_its_further_copies(start_cluster, here, scratch):
    with here.job("cohort", copies=1) as job:
        for copies in (1, 2, 3):
            here.put(b"ACGT" * copies, job=job, key=str(copies), copies=copies)
        here.save(job, scratch)
    for store, most in ((here, 3), (start_cluster(2).connect(0), 2)):
        found = {
            key: len(store.locations(it)) for key, it in store.keys(store.load(scratch)).items()
        }
        assert found == {"1": 1, "2": 2, "3": most}


def test_a_load_makes_do_with_fewer_copies_if_a_node_has_just_died(start_cluster, scratch):
    cluster = start_cluster(3, timeout=5)
    store = cluster.connect(0)
    with store.job("cohort") as job:
        store.put(b"index", job=job, key="index", copies=3)
        store.save(job, scratch)
    cluster.nodes[2].kill()
    assert len(store.locations(store.lookup(store.load(scratch), "index"))) == 2


def test_a_skewed_shuffle_loads_within_its_quota(start_cluster, scratch):
    store = start_cluster(4, store="32MiB").connect(0)
    pieces = [[(0, pattern(8 * at + it, 256 * KIB)) for it in range(8)] for at in range(6)]
    with store.job("cohort", copies=1, quota="8MiB") as job:
        shuffle = store.shuffle(job, "by-gene", producers=6, partitions=4)
        for producer, own in enumerate(pieces):
            store.write_shuffle(shuffle, producer, own)
        store.save(job, scratch)
    shuffle = store.shuffle(store.load(scratch), "by-gene", producers=6, partitions=4)
    read = [bytes(view) for _, view in store.read_shuffle(shuffle, 0)]
    assert sorted(read) == sorted(data for own in pieces for _, data in own)


@pytest.mark.parametrize(
    "sizes",
    [[[20], [20], [20]], [[14, 14], [9, 9, 9]], [[1] * 27, [27], [13, 13]]],
    ids=["one each", "no even spread", "mixed"],
)
def test_what_full_stores_have_held_loads_in_as_many(start_cluster, scratch, sizes):
    """The save is made by a node of its own, since an object must fit in the caller's store."""
    cluster = start_cluster(len(sizes) + 1, store="32MiB")
    job = cluster.connect(0).job("cohort", copies=1, detached=True)
    for node, own in enumerate(sizes):
        for at, size in enumerate(own):
            cluster.connect(node).put(pattern(at, size * MIB), job=job, key=f"{node}/{at}")
    cluster.connect(len(sizes)).save(job, scratch)
    store = start_cluster(len(sizes), store="32MiB").connect(0)
    loaded = {key: ref.size for key, ref in store.keys(store.load(scratch)).items()}
    assert loaded == {key: ref.size for key, ref in cluster.connect(0).keys(job).items()}


@pytest.mark.xfail(reason="journal/bugs/saves-load-needs-room-on-its-own-node.md")
def test_what_full_stores_have_held_loads_in_parts(start_cluster, here, scratch):
    with here.job("cohort", copies=1) as job:
        here.put_many([pattern(at, 20 * MIB) for at in range(2)], job=job, keys=["a", "b"])
        here.save(job, scratch)
    store = start_cluster(2, store="32MiB", full_timeout=0.3).connect(0)
    for order in ((0, 1), (1, 0)):
        store.end_job([store.load(scratch, part=(number, 2)) for number in order][-1])


def test_a_part_that_is_run_again_needs_no_room_twice(start_cluster, scratch):
    store = start_cluster(1, store="32MiB").connect(0)
    with store.job("cohort", quota="13MiB") as job:
        shuffle = store.shuffle(job, "by-gene", producers=4, partitions=1)
        for producer in range(4):
            store.write_shuffle(shuffle, producer, [(0, pattern(producer, 3 * MIB))])
        store.save(job, scratch)
    for pack in list(scratch.glob("*.pack")):
        pack.rename(scratch / "aside")
        with pytest.raises(plasmid.ObjectCorrupt):
            for number in range(2):
                store.load(scratch, part=(number, 2))
        (scratch / "aside").rename(pack)
        job = [store.load(scratch, part=(number, 2)) for number in range(2)][-1]
        assert job.label == "cohort"
        store.end_job(job)


def test_a_load_passes_over_a_node_that_others_have_filled(start_cluster, place):
    cluster = start_cluster(3, store="32MiB", full_timeout=5)
    cluster.connect(1).put(bytes(30 * MIB))
    store = cluster.connect(0)
    assert contents(store, store.load(place)) == DATA


def test_a_job_in_nearly_full_stores_is_saved(start_cluster, scratch):
    cluster = start_cluster(2, store="32MiB")
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    for node in range(2):
        keys = [f"{node}/{at}" for at in range(116)]
        cluster.connect(node).put_many([bytes(256 * KIB)] * 116, job=job, keys=keys)
    store.save(job, scratch)
    store.end_job(job)
    assert len(store.keys(store.load(scratch))) == 232


def test_every_node_names_a_loaded_job_by_its_own_label(start_cluster, place):
    cluster = start_cluster(2, store="32MiB", full_timeout=0.1)
    cluster.connect(0).load(place)

    def refusal(node: int) -> str:
        with pytest.raises(plasmid.StoreFull) as full:
            cluster.connect(node).put(bytes(30 * MIB))
        return str(full.value)

    for node in range(2):
        wait_until(lambda node=node: 'job "cohort"' in refusal(node), "it has heard")


def test_a_path_that_was_a_url_is_refused(here, scratch, monkeypatch):
    monkeypatch.chdir(scratch)
    job = here.job("cohort")
    with pytest.raises(plasmid.InvalidArgument, match="s3:/lab"):
        here.save(job, Path("s3://lab/night"))
    assert os.listdir() == []
    assert here.save(job, "./s3:/lab") and here.load(scratch / "s3:/lab").label == "cohort"
