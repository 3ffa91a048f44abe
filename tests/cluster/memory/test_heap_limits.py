"""A node's heap in a cgroup: the documented size is enough, and no work takes more than is left."""

import contextlib
import resource
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from concurrent import futures

import pytest
from test_memory_limits import inside
from test_stray_writes import PinnedPages, closed_rings  # noqa: F401

import plasmid
from support import (
    KIB,
    MIB,
    measures_memory,
    process_status,
    restart_under,
    run,
    wait_until,
    wait_until_empty,
    write_tree,
)

pytestmark = measures_memory


@pytest.fixture
def confine(cgroup):
    """Starts a cluster. Its first node has `spare` bytes for the rows that are its heap."""
    with contextlib.ExitStack() as stack:

        def start(spare: int, store: int = 16 * MIB, nodes: int = 1, **more):
            limit = next(cgroup.glob("memory.limit_in_bytes"), cgroup / "memory.max")
            options = {"store": store, "inflight": MIB, "full_timeout": 0.5, **more}
            cluster = stack.enter_context(plasmid.LocalCluster(nodes, **options))
            limit.write_text(str(store + store // 256 + 17 * MIB + spare))
            restart_under(cluster.nodes[0], *inside(cgroup))
            return cluster

        yield start


def fill(store, **options) -> list[plasmid.Ref]:
    refs = []
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            refs += store.put_many([b"x"] * 5000, **options)
    return refs


def test_the_documented_size_holds_its_objects_and_the_holes_between_them(confine):
    count = 800_000
    cluster = confine(170 * count, store=64 * MIB)
    store = cluster.connect()
    refs = [ref for _ in range(count // 5000) for ref in store.put_many([b"x"] * 5000)]
    store.free(refs[::2])
    assert store.get(refs[1]) == b"x"


def test_frees_of_datasets_leave_the_heap_to_other_calls(confine):
    store = confine(0).connect()
    for number in range(150_000):
        with pytest.raises(plasmid.InvalidArgument, match="no member"):
            plasmid.datasets.free(store, f"dataset-01{number:030x}")
    store.put_many([b"x"] * 5000)


def test_views_that_are_kept_are_refused_before_their_table_fills_the_cgroup(confine):
    cluster = confine(40 * MIB)
    store, views = cluster.connect(), []
    refs = [ref for _ in range(44) for ref in store.put_many([b"x"] * 5000)]
    with pytest.raises(plasmid.StoreFull, match="beside its store"):
        for reader in (store, cluster.connect(), cluster.connect()):
            for first in range(0, len(refs), 2000):
                views += reader.get_many(refs[first : first + 2000])
    assert cluster.nodes[0].running


def test_workers_are_refused_before_their_connections_fill_the_cgroup(confine):
    cluster = confine(0)
    store = cluster.connect()
    refs = fill(store)
    with contextlib.ExitStack() as stack:
        for _ in range(700):
            worker = stack.enter_context(socket.socket(socket.AF_UNIX))
            worker.connect(str(cluster.nodes[0].socket))
            worker.recv(1)
            with contextlib.suppress(ConnectionError):
                worker.send(b"\0")
        with pytest.raises(plasmid.StoreFull, match="beside its store"):
            for _ in range(20):
                stack.enter_context(cluster.connect()).stats()
        store.free(refs)
    assert cluster.nodes[0].running


def test_readers_of_detached_objects_do_not_make_a_full_node_grow(confine):
    cluster = confine(0, store=8 * MIB, nodes=5)
    refs = fill(cluster.connect(), detached=True)
    before = process_status(cluster.nodes[0].pid, "RssAnon")
    for index in range(1, 5):
        cluster.connect(index).get_many(refs)

    def growth() -> int:
        return (process_status(cluster.nodes[0].pid, "RssAnon") - before) * KIB

    assert growth() < MIB  # This includes the buffers that served them, until the node is idle.
    wait_until(lambda: growth() < 8 * len(refs), "the node keeps nothing of its readers")


@pytest.mark.parametrize("heap", [None, 24 * MIB])
def test_a_node_outlives_files_in_memory_that_a_job_has_left(confine, cgroup, heap):
    cluster = confine(16 * MIB, heap=heap)
    store = cluster.connect()
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        size = 4 * MIB if heap else 18 * MIB
        run(*inside(cgroup), "fallocate", "-l", str(size), file.name)
        refs = fill(store)
        assert store.get(refs[0]) == b"x" and len(refs) >= (100_000 if heap else 30_000)


def test_cached_inodes_leave_the_heap_its_room(confine, cgroup, scratch):
    store = confine(170 * 100_000, heap=8 * MIB + 170 * 100_000).connect()
    touch = f"for name in range(20_000): open('{scratch}/%d' % name, 'w').close()"
    run("choom", "-n", "1000", "--", *inside(cgroup), sys.executable, "-S", "-c", touch)
    for _ in range(20):
        store.put_many([b"x"] * 5000)


def test_a_freed_dataset_gives_its_room_back_beside_cached_inodes(confine, cgroup, scratch):
    if not (limit := cgroup / "memory.limit_in_bytes").exists():
        pytest.skip("only a cgroup of version 1 counts cached inodes as used")
    limit.write_text(str(600 * MIB))
    store = confine(170 * 200_000, store=200 * MIB, full_timeout=10).connect()
    for _ in range(16):
        store.put_many([b"x"] * 5000)
    images = {f"class{n // 1000:04}/image_{n:08}.jpg": b"" for n in range(40_000)}
    name = plasmid.datasets.put(store, write_tree(scratch / "images", images), copies=1)
    for first in range(0, 60_000, 2000):
        if int(limit.read_text()) - int((cgroup / "memory.usage_in_bytes").read_text()) < 12 * MIB:
            break
        run(*inside(cgroup), "touch", *map(str, range(first, first + 2000)), cwd=scratch)
    plasmid.datasets.free(store, name)
    store.put(bytes(150 * MIB))


def test_frees_for_many_owners_do_not_make_a_node_grow(start_cluster):
    cluster = start_cluster(2)
    store, owners = cluster.connect(0), [cluster.connect(1) for _ in range(16)]
    refs = [ref for owner in owners for ref in [owner.put(b"x")] * 60_000]
    before = process_status(cluster.nodes[0].pid, "VmHWM")
    cluster.nodes[1].freeze()
    with contextlib.suppress(plasmid.Error):
        store.free(refs, timeout=1)
    cluster.nodes[1].thaw()
    assert (process_status(cluster.nodes[0].pid, "VmHWM") - before) * KIB < 4 * MIB


def test_the_promised_size_holds_detached_objects_too(confine):
    count = 200_000
    store = confine(170 * count).connect()
    for _ in range(count // 5000):
        store.put_many([b"x"] * 5000, detached=True)


def test_detached_objects_that_cannot_be_repaired_take_little_heap(start_cluster):
    cluster = start_cluster(2, store=32 * MIB)
    store, pid = cluster.connect(), cluster.nodes[0].pid
    for _ in range(60):
        store.put_many([b"x"] * 5000, detached=True, copies=2)
    before = process_status(pid, "VmHWM")
    cluster.nodes[1].kill()
    for _ in range(20):
        time.sleep(0.1)
        store.stats()
    assert (process_status(pid, "VmHWM") - before) * KIB < 12 * MIB


def test_a_worker_that_reads_no_replies_is_held_back_before_they_fill_the_cgroup(confine):
    cluster = confine(8 * MIB)
    store = cluster.connect()
    ref = store.put(b"saved")
    pings = struct.pack("<II", 1, 0) * 8192
    with socket.socket(socket.AF_UNIX) as worker:
        worker.connect(str(cluster.nodes[0].socket))
        worker.settimeout(1)
        with pytest.raises(TimeoutError):
            while True:
                worker.sendall(pings)
        assert store.get(ref) == b"saved"


def test_a_node_that_is_full_of_small_objects_survives_its_drain(confine):
    cluster = confine(100 * MIB, store=64 * MIB, nodes=2)
    leaving, owner, refs = cluster.connect(0), cluster.connect(1), []
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            refs += owner.scatter([b"x"] * 5000, [leaving.node] * 5000)
    leaving.drain()
    assert cluster.nodes[0].running
    assert owner.locations(refs[0]).count(owner.node) == 1


@pytest.mark.usefixtures("closed_rings")
@pytest.mark.parametrize("ending", ["seal", "discard"])
def test_pages_that_a_device_holds_do_not_overfill_the_nodes_cgroup(confine, ending):
    cluster = confine(30 * MIB, store=96 * MIB)
    store = cluster.connect()
    draft = store.create(80 * MIB)
    pinned = PinnedPages(draft.buffer)
    if ending == "seal":
        with pytest.raises(plasmid.SystemFailure, match="unregister"):
            draft.seal()
    else:
        draft.discard()
        time.sleep(1)
    assert store.stats()["store_used_bytes"] >= 80 * MIB
    pinned.write_zeros_and_let_go()
    wait_until_empty(store)


@pytest.mark.usefixtures("closed_rings")
def test_pages_that_a_device_holds_leave_the_heap_what_is_free(confine, cgroup):
    cluster = confine(60 * MIB, store=128 * MIB)
    store = cluster.connect()
    usage = next(cgroup.glob("memory.usage_in_bytes"), cgroup / "memory.current")
    before = int(usage.read_text())
    draft = store.create(80 * MIB)
    pinned = PinnedPages(draft.buffer)
    draft.discard()
    wait_until(lambda: int(usage.read_text()) > before + 36 * MIB, "it has taken new pages")
    assert len(fill(store)) >= 5000
    assert cluster.nodes[0].running
    pinned.write_zeros_and_let_go()


@pytest.fixture
def held_draft_and_file(confine, closed_rings):  # noqa: F811
    """A store, a draft in it that a device holds, and a file that fits beside that."""
    store = confine(30 * MIB, store=512 * MIB).connect()
    draft = store.create(200 * MIB)
    pinned = PinnedPages(draft.buffer)
    with tempfile.NamedTemporaryFile() as file:
        file.truncate(250 * MIB)
        yield store, draft, file.name
    pinned.write_zeros_and_let_go()


def test_a_draft_that_waits_for_memory_takes_none_of_a_datasets(held_draft_and_file):
    store, draft, path = held_draft_and_file
    draft.discard()
    name = plasmid.datasets.put(store, path, copies=1)
    plasmid.datasets.free(store, name)
    wait_until(lambda: store.stats()["store_used_bytes"] < 250 * MIB, "the room to come back")


def test_a_held_seal_takes_none_of_a_datasets_memory(held_draft_and_file, cgroup):
    store, draft, path = held_draft_and_file
    usage = next(cgroup.glob("memory.usage_in_bytes"), cgroup / "memory.current")
    with futures.ThreadPoolExecutor(1) as pool:
        put = pool.submit(plasmid.datasets.put, store, path)
        while int(usage.read_text()) > 400 * MIB and not put.done():
            pass
        with pytest.raises(plasmid.SystemFailure, match="unregister"):
            draft.seal()
        put.result()


def test_a_draft_that_waits_for_memory_takes_none_of_small_files(held_draft_and_file, tmp_path):
    store, draft, _ = held_draft_and_file
    for index in range(7000):
        with open(tmp_path / str(index), "wb") as file:
            file.truncate(12 * KIB)
    draft.discard()
    name = plasmid.datasets.put(store, tmp_path, copies=1)
    plasmid.datasets.free(store, name)
    wait_until(lambda: store.stats()["store_used_bytes"] < 250 * MIB, "the room to come back")


def test_a_dataset_at_rest_is_owed_no_memory(confine, closed_rings, tmp_path):  # noqa: F811
    store = confine(60 * MIB, store=128 * MIB).connect()
    for index in range(45_000):
        (tmp_path / str(index)).touch()
    plasmid.datasets.put(store, tmp_path, copies=1)
    draft = store.create(32 * MIB)
    pinned = PinnedPages(draft.buffer)
    draft.seal()
    pinned.write_zeros_and_let_go()


@pytest.fixture
def deep_files(tmp_path):
    """A dataset whose room, of 75 MiB, is about 55 MiB more than its files take."""
    directory = tmp_path.joinpath(*["d" * 250] * 5)
    directory.mkdir(parents=True)
    for index in range(20_000):
        (directory / str(index)).touch()
    return tmp_path


def free_and_wait_for_room(store, name: str) -> None:
    plasmid.datasets.free(store, name)
    wait_until(lambda: store.stats()["store_used_bytes"] < 60 * MIB, "the room to come back")


def test_the_heap_leaves_a_dataset_the_unused_part_of_its_room(confine, deep_files):
    store = confine(170 * 100_000, store=160 * MIB).connect()
    name = plasmid.datasets.put(store, deep_files, copies=1)
    fill(store)
    free_and_wait_for_room(store, name)


@pytest.fixture
def many_descriptors():
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard < 16_384:
        pytest.skip("it needs 16,384 descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, 16_384), hard))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))


@pytest.mark.usefixtures("many_descriptors")
def test_a_freed_datasets_room_comes_back_though_workers_fill_the_heap(confine, deep_files):
    cluster = confine(170 * 100_000, store=160 * MIB)
    store = cluster.connect()
    name = plasmid.datasets.put(store, deep_files, copies=1)
    fill(store)
    with contextlib.ExitStack() as workers:
        with pytest.raises(plasmid.StoreFull):
            for _ in range(1000):
                workers.enter_context(cluster.connect()).stats()
        free_and_wait_for_room(store, name)


@pytest.mark.usefixtures("closed_rings")
def test_held_pages_leave_a_dataset_the_unused_part_of_its_room(confine, deep_files):
    store = confine(20 * MIB, store=160 * MIB).connect()
    name = plasmid.datasets.put(store, deep_files, copies=1)
    time.sleep(1.5)  # An idle node gives back the heap that the installing took.
    draft = store.create(58 * MIB)
    pinned = PinnedPages(draft.buffer)
    draft.discard()
    time.sleep(1)
    free_and_wait_for_room(store, name)
    pinned.write_zeros_and_let_go()
    wait_until_empty(store)


def test_the_heap_takes_none_of_the_memory_of_a_dataset_that_is_loading(confine, tmp_path):
    cluster = confine(170 * 100_000, store=256 * MIB)
    store = cluster.connect()
    for index in range(6000):
        with open(tmp_path / str(index), "wb") as file:
            file.truncate(12 * KIB)
    script = "import plasmid, sys; plasmid.datasets.put(plasmid.connect(sys.argv[1]), sys.argv[2])"
    with subprocess.Popen([sys.executable, "-c", script, cluster.nodes[0].socket, tmp_path]) as job:
        while store.stats()["store_used_bytes"] == 0 and job.poll() is None:
            pass
        job.send_signal(signal.SIGSTOP)
        try:
            fill(store)
        finally:
            job.send_signal(signal.SIGCONT)
    assert cluster.nodes[0].running
    store.stats()


def test_an_open_of_many_files_fails_no_detached_put(confine, deep_files):
    cluster = confine(0, store=160 * MIB, full_timeout=60)
    store, reader = cluster.connect(), cluster.connect()
    name = plasmid.datasets.put(store, deep_files, copies=1)
    with futures.ThreadPoolExecutor(1) as pool:
        opens = pool.submit(lambda: [plasmid.datasets.open(reader, name).close() for _ in range(2)])
        while not opens.done():
            store.free(store.put(b"x", detached=True))
        opens.result()


@pytest.mark.soak
def test_a_put_of_many_files_fails_no_detached_put(confine, scratch):
    for number in range(80_000):
        if number % 1000 == 0:
            (directory := scratch / f"images/class{number // 1000:04}").mkdir(parents=True)
        (directory / f"image_{number:08}.jpg").touch()
    cluster = confine(MIB + 170 * 100_000, store=512 * MIB, full_timeout=60)
    keeper, end = cluster.connect(), time.monotonic() + 75
    refs = [ref for _ in range(20) for ref in keeper.put_many([b"x"] * 5000)]

    def cycle(store: plasmid.Store) -> None:
        plasmid.datasets.open(
            store, name := plasmid.datasets.put(store, directory.parent, copies=1)
        ).close()
        plasmid.datasets.free(store, name)

    def repeat(call) -> None:
        store = cluster.connect()
        while time.monotonic() < end:
            call(store)
            time.sleep(0.01)

    calls = [
        lambda store: store.free(store.put(b"x", detached=True)),
        lambda store: store.free(store.put_many([b"x"] * 100)),
        lambda store: store.get_many(refs[:1000]),
        cycle,
    ]
    with futures.ThreadPoolExecutor(len(calls)) as pool:
        list(pool.map(repeat, calls))


def test_datasets_that_come_and_go_fail_no_call_in_a_tight_cgroup(confine, deep_files):
    cluster = confine(170 * 150_000, store=256 * MIB)
    store, loader = cluster.connect(), cluster.connect()
    refs = [ref for _ in range(20) for ref in store.put_many([b"x"] * 5000)]
    with open(deep_files / "large", "wb") as file:
        file.truncate(100 * MIB)

    def load() -> None:
        for _ in range(2):
            plasmid.datasets.free(loader, plasmid.datasets.put(loader, deep_files, copies=1))

    with futures.ThreadPoolExecutor(1) as pool:
        loading = pool.submit(load)
        while not loading.done():
            store.get_many(refs[:5000])
        loading.result()


def test_datasets_that_come_and_go_fail_no_seal_in_a_tight_cgroup(confine, tmp_path):
    cluster = confine(0, store=512 * MIB)
    store, loader = cluster.connect(), cluster.connect()
    with open(tmp_path / "file", "wb") as file:
        file.truncate(100 * MIB)

    def load() -> None:
        for _ in range(5):
            plasmid.datasets.free(loader, plasmid.datasets.put(loader, tmp_path / "file", copies=1))

    with futures.ThreadPoolExecutor(1) as pool:
        loading = pool.submit(load)
        while not loading.done():
            store.free(store.create(24 * MIB).seal())
        loading.result()


def test_a_cgroup_with_nothing_to_spare_fails_no_seal(confine):
    store = confine(0, store=64 * MIB).connect()
    for _ in range(5):
        store.free(store.create(60 * MIB).seal())
        store.create(60 * MIB).discard()
        wait_until_empty(store)


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/client-seal-stalls-beside-a-writer.md")
def test_a_neighbour_that_writes_files_fails_no_seal(cgroup, scratch):
    """It takes minutes, and writes many gigabytes."""
    script = "import sys\nwhile 1: open(sys.argv[1], 'wb').writelines([bytes(1 << 20)] * 300)"
    with plasmid.LocalCluster(1, store=40 * MIB, inflight=64 * MIB, timeout=2) as cluster:
        restart_under(cluster.nodes[0], *inside(cgroup))
        store, command = cluster.connect(), [*inside(cgroup), sys.executable, "-S", "-c", script]
        with subprocess.Popen([*command, scratch / "written"]) as job:
            try:
                for _ in range(4000):
                    store.free(store.create(32 * MIB).seal())
            finally:
                job.kill()


def test_a_neighbour_that_allocates_fails_no_seal(cgroup):
    script = "import sys\nwhile input(): kept = b'x' * (40 << 20); input(); del kept"
    with plasmid.LocalCluster(1, store=40 * MIB, inflight=64 * MIB) as cluster:
        restart_under(cluster.nodes[0], *inside(cgroup))
        store, command = cluster.connect(), [*inside(cgroup), sys.executable, "-S", "-c", script]
        with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as job:
            for _ in range(100):
                draft = store.create(32 * MIB)
                job.stdin.write(b"take\n")
                store.free(draft.seal())
                job.stdin.write(b"give back\n")
            job.stdin.write(b"\n")
