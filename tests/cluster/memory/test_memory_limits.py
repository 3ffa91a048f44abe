"""A node's whole memory: it refuses to start, or it runs to the end. See docs/memory.md."""

import mmap
import os
import time
from pathlib import Path

import pytest

import plasmid
from support import (
    KIB,
    MIB,
    PROGRAM,
    descriptors,
    measures_memory,
    pattern,
    process_status,
    restart_under,
    run,
    wait_for_view_links,
    wait_until,
    wait_until_empty,
    wait_until_one_link_a_pair,
    with_own_shm,
)


def inside(group: Path) -> list[str]:
    return ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]


def node_command(scratch: Path, store: str) -> list:
    program = os.environ.get("PLASMID_BINARY", PROGRAM)
    return [program, "node", "--listen=127.0.0.1:0", f"--socket={scratch}/s", f"--store={store}"]


def test_a_node_that_does_not_fit_its_cgroup_refuses_with_the_figures(cgroup, scratch):
    refused = run(*inside(cgroup), *node_command(scratch, "100MiB"))
    assert refused.returncode == 1
    assert all(part in refused.stderr for part in ("100", "128", "MiB", cgroup.name))


@measures_memory
def test_what_spills_to_tmpfs_counts_as_the_nodes_memory(cgroup, start_cluster, scratch):
    options = "--spill-dir=/dev/shm", "--spill-limit=100MiB"
    refused = run(*inside(cgroup), "timeout", 20, *node_command(scratch, "16MiB"), *options)
    assert cgroup.name in refused.stderr and refused.returncode == 1
    cluster = start_cluster(
        1, store="16MiB", inflight="8MiB", full_timeout=0.5, spill_dir="/dev/shm"
    )
    restart_under(cluster.nodes[0], *inside(cgroup))
    with pytest.raises(plasmid.StoreFull), cluster.connect() as store:
        for _ in range(200):
            store.put(bytes(MIB))


def test_a_heap_that_is_too_small_or_does_not_fit_is_refused(cgroup, scratch):
    for heap, why in (("1MiB", "at least 8"), ("100MiB", cgroup.name), ("0", "--heap")):
        refused = run(*inside(cgroup), *node_command(scratch, "32MiB"), f"--heap={heap}")
        assert refused.returncode != 0 and why in refused.stderr


@measures_memory
def test_the_heap_stays_within_its_size_as_small_records_give_way_to_large_calls(start_cluster):
    cluster = start_cluster(2, heap="32MiB", full_timeout=0.2)
    store, far = cluster.connect(0), cluster.connect(1).put_many([b"y"] * 50_000)
    for _ in range(3):
        refs = []
        with pytest.raises(plasmid.StoreFull, match="--heap"):
            while True:
                refs += store.put_many([b"x"] * 5000)
        assert len(refs) >= 24 * MIB // 170
        store.free(refs[::2])
        store.free(refs[1::2])
        wait_until(lambda: store.stats()["store_primary_bytes"] == 0, "they are gone")
        assert store.get_many(far) == [b"y"] * len(far)
    pid = cluster.nodes[0].pid
    shared = process_status(pid, "RssShmem") + process_status(pid, "RssFile")
    assert (process_status(pid, "VmHWM") - shared) * KIB < 33 * MIB


def test_a_node_that_does_not_fit_dev_shm_refuses_with_the_figures(scratch):
    refused = run(*with_own_shm("32m"), *node_command(scratch, "33MiB"))
    assert refused.returncode == 1 and "/dev/shm has 32" in refused.stderr


def test_a_demo_that_does_not_fit_dev_shm_says_so_and_offers_nothing_in_vain():
    refused = run(*with_own_shm("32m"), PROGRAM, "bench", "job")
    assert refused.returncode == 1 and "in /dev/shm" in refused.stderr
    assert "--scale" not in refused.stderr


@measures_memory
def test_a_node_that_just_fits_its_cgroup_spills_and_serves_many_times_that(cgroup, scratch):
    with plasmid.LocalCluster(2, store="76MiB", inflight="16MiB", spill_dir=scratch) as cluster:
        confined = cluster.nodes[0]
        restart_under(confined, *inside(cgroup))
        store, size = cluster.connect(1), 150 * KIB
        refs = store.scatter([pattern(1, size)] * 3000, [confined.name] * 3000)
        for reader in (store, cluster.connect(0)):
            assert sum(bytes(view) == pattern(1, size) for _, view in reader.stream(refs)) == 3000
        assert confined.running


@measures_memory
def test_private_memory_follows_the_formula(start_cluster):
    cluster = start_cluster(1)
    store, pid, count = cluster.connect(), cluster.nodes[0].pid, 500_000
    assert process_status(pid, "RssAnon") * KIB < 4 * MIB
    store.put_many([b"x"] * count)
    # The formula's 170 bytes are for scattered numbers. Consecutive ones take 12 fewer.
    assert 116 * count < process_status(pid, "RssAnon") * KIB < 4 * MIB + 158 * count


def run_job(cluster, cancelled: bool) -> None:
    """Broadcasts, scatters and gathers, or leaves while all of that is under way."""
    stores = [cluster.connect(index) for index in range(len(cluster.nodes))]
    index = stores[0].put(bytes(8 * MIB))
    homes = cluster.names * 500
    arguments = stores[1].scatter([bytes(10 * KIB)] * len(homes), homes)
    if cancelled:
        under_way = [store.stream([index, *arguments]) for store in stores]
        under_way += [stores[0].push(arguments, name) for name in cluster.names]
    else:
        for store in stores:
            store.get_many([index, *arguments])
    for store in stores:
        store.close()


@measures_memory
def test_twenty_jobs_leave_nothing_behind(start_cluster):
    cluster = start_cluster(4)
    watchers = [cluster.connect(index) for index in range(4)]

    def wait_until_unused() -> None:
        wait_until_empty(*watchers)
        wait_until(lambda: all(w.stats()["workers"] == 1 for w in watchers), "the workers are gone")

    def private_memory() -> int:
        return max(process_status(node.pid, "RssAnon") for node in cluster.nodes) * KIB

    wait_for_view_links(cluster)
    wait_until_unused()
    fresh = private_memory()
    at_first = [len(descriptors(node.pid)) for node in cluster.nodes]
    for job in range(20):
        run_job(cluster, cancelled=job % 3 == 2)
        if job == 2:  # Before a later job can clear what a cancelled one has left.
            wait_until_unused()
    wait_until_unused()
    # A job's peak varies with the stripes and threads that it gets, which go once the node is idle.
    wait_until(lambda: private_memory() < fresh + 2 * MIB, "the nodes have given their heap back")
    wait_until_one_link_a_pair(cluster, at_first)


@pytest.fixture
def tight(cgroup, scratch):
    """Two nodes. The first has about 12 MiB for its heap, and a saved object, which must last."""
    options = {"store": "106MiB", "inflight": "1MiB", "full_timeout": 1}
    with plasmid.LocalCluster(2, **options) as cluster:
        restart_under(cluster.nodes[0], *inside(cgroup))
        owner = cluster.connect(1)
        [saved] = owner.scatter([b"a result"], [cluster.names[0]])
        yield cluster
        assert cluster.nodes[0].running and owner.get(saved) == b"a result"


@measures_memory
def test_small_objects_are_refused_before_their_records_fill_the_cgroup(tight):
    store, refs = tight.connect(0), []
    with pytest.raises(plasmid.StoreFull, match="beside its store"):
        while len(refs) < 500_000:
            refs += store.put_many([b"x"] * 5000)
    assert store.get_many(refs[:1000]) == [b"x"] * 1000
    store.free(refs)
    wait_until(lambda: store.stats()["objects"] == 1, "the objects are gone")
    store.put_many([b"x"] * 5000)


@measures_memory
def test_a_gather_whose_fetches_would_fill_the_cgroup_goes_on_in_slices(tight):
    refs = tight.connect(1).put_many([b"x"] * 22_000)
    assert tight.connect(0).get_many(refs) == [b"x"] * len(refs)


@measures_memory
def test_a_request_that_would_fill_the_cgroup_by_itself_is_refused(tight):
    store, ref = tight.connect(0), tight.connect(1).put(b"x")
    with pytest.raises(plasmid.StoreFull, match="beside its store"):
        store.get_many([ref] * 400_000)
    assert store.get(ref) == b"x"


@measures_memory
def test_a_datasets_room_pays_for_the_kernels_records_of_its_files(tight, scratch):
    sample, cohort = scratch / "sample", scratch / "cohort"
    sample.mkdir()
    cohort.mkdir()
    for number in range(200):
        (sample / str(number)).touch()
        (cohort / str(number)).symlink_to(scratch / "sample")
    with plasmid.datasets.open(tight.connect(0), cohort) as dataset:
        assert (Path(dataset._copy) / "199" / "199").exists()


def test_a_mapped_file_keeps_its_datasets_room_until_it_is_unmapped(start_cluster, scratch):
    store = start_cluster(1, store="16MiB", full_timeout=1).connect()
    (scratch / "index").write_bytes(bytes(10 * MIB))
    with plasmid.datasets.open(store, scratch / "index") as dataset, open(dataset._copy) as file:
        index = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    with pytest.raises(plasmid.StoreFull):
        store.put(bytes(10 * MIB))
    index.close()
    wait_until_empty(store)
    store.put(bytes(10 * MIB))


@measures_memory
def test_freeing_every_second_object_stays_within_the_formula(start_cluster):
    cluster = start_cluster(1)
    store, pid, count = cluster.connect(), cluster.nodes[0].pid, 500_000
    store.free(store.put_many([b"x"] * count)[::2])
    wait_until(lambda: store.stats()["objects"] == count // 2, "they are gone")
    allowed = 4 * MIB + 170 * count
    wait_until(lambda: process_status(pid, "RssAnon") * KIB < allowed, "the heap is trimmed")


@measures_memory
def test_a_default_heap_follows_a_limit_that_is_raised(tight, cgroup):
    next(cgroup.glob("memory.limit_in_bytes"), cgroup / "memory.max").write_text(str(256 * MIB))
    store = tight.connect(0)
    for _ in range(60):
        store.put_many([b"x"] * 5000)


def test_gathers_that_each_fit_the_heap_all_finish(start_cluster, background):
    cluster = start_cluster(2, heap="32MiB", timeout=20)
    owner, readers = cluster.connect(1), [cluster.connect(0) for _ in range(8)]
    refs = owner.put_many([b"y"] * 50_000)
    gathers = [background(lambda store: len(store.get_many(refs)), store) for store in readers]
    assert [gather.result() for gather in gathers] == [len(refs)] * 8


@pytest.mark.xfail(
    raises=plasmid.StoreFull, reason="journal/bugs/store-full-heap-refuses-gets.md", strict=False
)
def test_gathers_wait_for_the_heap_of_one_that_waits_long_for_room(start_cluster, background):
    cluster = start_cluster(2, store="16MiB", heap="32MiB", timeout=4)
    owner, readers = cluster.connect(1), [cluster.connect(0) for _ in range(4)]
    refs, in_the_way = owner.put_many([b"y"] * 50_000), readers[0].put(bytes(15 << 20))
    gathers = [background(lambda store: len(store.get_many(refs)), store) for store in readers]
    time.sleep(3)
    owner.free(in_the_way)
    assert [gather.result() for gather in gathers] == [len(refs)] * 4
