"""Cache that may be an object's last copy stays, and other cache holds up no new copy."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

import plasmid
from load import primary_bytes
from plasmid import datasets
from support import MIB, cache_on, frozen, wait_until

SMALL = [bytes([number]) * MIB for number in range(20)]


def crowd(cluster, tmp_path, kind, home):
    """Node 1 has one of two large copies. Node 2 can take its place only by evicting its cache of
    node 3's objects, and no other node can at all."""
    keeper, _, reader, owner, spare = map(cluster.connect, range(5))
    for store in owner, spare:
        store.put(bytes(30 * MIB))
    room = reader.put(bytes(40 * MIB))
    if kind == "object":
        keeper.put(bytes(36 * MIB), copies=2)
    else:
        (tmp_path / "file").write_bytes(os.urandom(36 * MIB))
        datasets.put(keeper, tmp_path / "file", copies=2)
    reader.free([room])
    refs = owner.scatter(SMALL, [cluster.names[home]] * len(SMALL))
    for ref in refs:
        cache_on(reader, ref)
    reader.put(bytes(10 * MIB))
    wait_until(lambda: all(reader.node in owner.locations(ref) for ref in refs), "all are reported")
    return reader, refs


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_repair_spares_the_last_copies_of_an_owner_that_is_silent_for_long(
    start_cluster, tmp_path, kind
):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, refs = crowd(cluster, tmp_path, kind, home=1)
    with frozen(cluster.nodes[3]):
        cluster.nodes[1].kill()
        time.sleep(4)  # The owner's silence outlasts every wait for its answer.
    assert reader.get_many(refs) == SMALL


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_repair_evicts_the_cache_of_a_dead_owner_whose_home_has_the_primaries(
    start_cluster, tmp_path, kind
):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, _ = crowd(cluster, tmp_path, kind, home=4)
    cluster.nodes[3].kill()
    cluster.nodes[1].kill()
    wait_until(lambda: primary_bytes(reader) >= 46 * MIB, "the repair is made")


def test_a_put_evicts_the_cache_of_an_owner_that_died_with_its_home_once_that_is_proved(
    start_cluster,
):
    cluster = start_cluster(5, store="64MiB", timeout=1, full_timeout=5)
    keeper, _, reader, owner, home = map(cluster.connect, range(5))
    for ref in owner.scatter(SMALL * 2, [home.node] * 40):
        cache_on(reader, ref)
    keeper.put(b"so that the owner hears of a loss", copies=5)
    for index in (1, 3, 4):
        cluster.nodes[index].kill()
    with pytest.raises(plasmid.StoreFull):
        keeper.put(bytes(36 * MIB), copies=2)
    keeper.remove_node(owner.node, force=True)
    assert reader.node in keeper.locations(keeper.put(bytes(36 * MIB), copies=2))


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_drain_spares_last_copies_though_no_owner_has_told_of_the_loss(
    start_cluster, tmp_path, kind
):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, refs = crowd(cluster, tmp_path, kind, home=4)
    with frozen(cluster.nodes[3]):
        cluster.nodes[4].kill()
        with pytest.raises(plasmid.Timeout):
            cluster.connect(1).drain(timeout=4)
    assert reader.get_many(refs) == SMALL


@pytest.mark.parametrize("has_moved", [False, True], ids=["at home", "moved by a drain"])
def test_a_reader_spares_last_copies_before_their_holder_is_down(start_cluster, has_moved):
    cluster = start_cluster(4, store="32MiB", timeout="10m")
    reader, maker = cluster.connect(1), cluster.connect(3 if has_moved else 0)
    refs = maker.put_many(SMALL, detached=True)
    full = [cluster.connect(index).put(bytes(31 * MIB)) for index in (1, 2)]
    cluster.connect(3).drain()  # Only node 0 has room.
    reader.free(full)
    cache_on(reader, *refs, cluster.connect(0).put(b"so that the crash breaks a link"))
    cluster.nodes[0].kill()
    for ref in cluster.connect(2).put_many([bytes(MIB)] * 30):
        reader.get(ref).release()
    assert all(map(reader.contains, refs))


def test_a_second_copy_spares_the_last_copies_of_a_frozen_owner(start_cluster):
    cluster = start_cluster(4, store="32MiB", timeout=1, full_timeout=1)
    home, reader, task, owner = map(cluster.connect, range(4))
    cache_on(reader, *(refs := owner.scatter(SMALL, [home.node] * len(SMALL))))
    with frozen(cluster.nodes[3]):
        cluster.nodes[0].kill()
        with pytest.raises(plasmid.Error):
            task.put(bytes(20 * MIB), copies=2, timeout=3)
    wait_until(lambda: owner.node in reader.nodes(), "the owner is back")
    assert reader.get_many(refs) == SMALL


@pytest.mark.parametrize("fault", ["paused", "frozen", "crashed"])
@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["repair", "drain"])
def test_a_silent_workers_cache_holds_up_nothing_though_its_home_has_left(
    start_cluster, start_owner, fault, end
):
    """Node 2 has the only room, and is full of cache whose primaries a drain has moved."""
    cluster = start_cluster(6, store="32MiB", timeout=2)
    keeper, second, reader, driver, home, taker = map(cluster.connect, range(6))
    fill = {store: store.put(bytes(24 * MIB)) for store in (reader, driver, home, taker)}
    result = keeper.put(data := os.urandom(20 * MIB), copies=2, detached=True)
    for store in keeper, second:
        store.put(bytes(11 * MIB))
    keeper.free([fill[home], fill[taker]])
    worker, refs, _ = start_owner(cluster.nodes[3], cluster.nodes[4], *[MIB] * 20)
    home.drain()
    cluster.nodes[4].kill()
    keeper.free(fill[reader])
    cache_on(reader, *refs)
    second.close()
    if fault == "paused":
        worker.send_signal(signal.SIGSTOP)
    else:
        cluster.nodes[3].freeze() if fault == "frozen" else cluster.nodes[3].kill()
    cluster.nodes[1].process.send_signal(end)
    wait_until(lambda: primary_bytes(reader) >= len(data), "the new copy is made")
    cluster.nodes[1].process.wait()
    assert reader.get(result) == data


def test_a_repair_waits_and_says_so_beside_the_last_copies_of_a_node_that_refuses(
    start_cluster, tmp_path
):
    """A firewall that rejects connections looks like a crash."""
    cluster = start_cluster(5, store="64MiB", timeout=1, full_timeout=1)
    reader, refs = crowd(cluster, tmp_path, "object", home=1)
    keeper = cluster.connect(0)
    cluster.nodes[3].kill()
    cluster.nodes[1].kill()
    wait_until(lambda: reader.stats()["store_doubted_bytes"], "the repair has come to that cache")
    time.sleep(4)
    assert all(map(reader.contains, refs))
    assert keeper.stats()["objects_short_of_copies"] == 1
    cluster.nodes[3].restart()  # Which proves that the worker has ended.
    wait_until(lambda: not keeper.stats()["objects_short_of_copies"], "the repair is made")


def test_the_last_copies_of_a_silent_node_give_way_only_at_its_removal(start_cluster, tmp_path):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, refs = crowd(cluster, tmp_path, "object", home=1)
    cluster.connect(4).put(bytes(30 * MIB))
    cluster.nodes[3].freeze()
    cluster.nodes[1].kill()
    time.sleep(13)  # Over a dozen timeouts.
    filler = reader.put(bytes(20 * MIB))
    with pytest.raises(plasmid.Error):
        cluster.connect(0).put(bytes(24 * MIB), copies=2, timeout=2)
    assert all(map(reader.contains, refs))
    reader.free(filler)
    time.sleep(25)
    assert all(map(reader.contains, refs))
    reader.remove_node(cluster.names[3])
    wait_until(lambda: primary_bytes(reader) >= 46 * MIB, "the repair is made")


@pytest.mark.parametrize("kind", ["object", "dataset"])
@pytest.mark.parametrize("way_out", ["a disk", "another reader"])
def test_a_repair_is_made_and_a_silent_workers_last_copies_are_kept(
    start_cluster, tmp_path, kind, way_out
):
    cluster = start_cluster(5, store="64MiB", timeout=2)
    cluster.nodes[2].kill()
    cluster.nodes[2].command += [f"--spill-dir={tmp_path}"] if way_out == "a disk" else []
    cluster.nodes[2].restart()
    wait_until(lambda: all(len(cluster.connect(i).nodes()) == 5 for i in range(5)), "all are up")
    keeper, _, reader, owner, other = map(cluster.connect, range(5))
    for store in owner, other:
        store.put(bytes(30 * MIB))
    reader.drain()
    (tmp_path / "file").write_bytes(bytes(36 * MIB))
    if kind == "object":
        keeper.put(bytes(36 * MIB), copies=2)
    else:
        datasets.put(keeper, tmp_path / "file", copies=2)
    reader.resume()
    refs = owner.scatter(buffers := SMALL + SMALL[:6], [cluster.names[1]] * 26)
    view = reader.get(reader.put(bytes(10 * MIB)))
    for store in [reader, other] if way_out == "another reader" else [reader]:
        cache_on(store, *refs)
        wait_until(lambda s=store: s.node in owner.locations(refs[-1]), "they are reported")
    with frozen(cluster.nodes[3]):
        cluster.nodes[1].kill()
        wait_until(lambda: primary_bytes(reader) >= 46 * MIB, "the repair is made")
    view.release()
    assert all(owner.get(ref) == data for ref, data in zip(refs, buffers, strict=True))
    owner.free(refs)
    wait_until(lambda: reader.stats()["objects"] == 2, "the copies are dropped")


@pytest.mark.parametrize("order", [("get", "put"), ("put", "get")], ids=" then ".join)
@pytest.mark.parametrize("way_out", ["a disk", "an unused dataset"])
def test_a_reader_never_evicts_last_copies(start_cluster, scratch, way_out, order):
    options = {"spill_dir": scratch} if way_out == "a disk" else {}
    cluster = start_cluster(3, store="32MiB", timeout="2m", full_timeout=3, **options)
    maker, reader, other = map(cluster.connect, range(3))
    if not options:
        (scratch / "file").write_bytes(bytes(10 * MIB))
        datasets.open(reader, scratch / "file").close()
    cache_on(reader, *(refs := maker.put_many(SMALL, detached=True)))
    cluster.nodes[0].kill()
    time.sleep(3)  # Nothing shows that the doubt has begun.
    reader.get(other.put(bytes(8 * MIB))).release()
    assert all(map(reader.contains, refs))
    calls = {"get": lambda data: reader.get(other.put(data)).release(), "put": reader.put}
    # Each refusal takes a tick, so by the second the heir may have made these copies primaries.
    reasons = (doubt := "a loss may have left no other copy"), f"{doubt}|Most primary copies"
    for name, reason in zip(order, reasons, strict=True):
        refused = pytest.raises(plasmid.StoreFull, match=reason)
        with contextlib.nullcontext() if options else refused:
            calls[name](bytes(13 * MIB))
        assert all(map(reader.contains, refs))


@pytest.mark.parametrize("owner", ["worker", "job"])
def test_a_reader_evicts_other_cache_without_waiting_for_a_silent_holder(start_cluster, owner):
    cluster = start_cluster(5, store="32MiB", timeout=40)
    maker, reader, home, silent, crashed = map(cluster.connect, range(5))
    job = maker.job("split", copies=1, detached=True) if owner == "job" else None
    last = maker.scatter(SMALL[:10], [silent.node] * 10, job=job)
    others = maker.scatter(SMALL, [home.node] * 20, job=job)
    cache_on(reader, crashed.put(b"so that its crash breaks a link"), *last, *others)
    wanted = maker.put(bytes(15 * MIB))
    with frozen(cluster.nodes[3]):
        cluster.nodes[4].kill()
        reader.get(wanted).release()
        assert silent.node in reader.nodes(), "it has not been found down yet"
        assert all(map(reader.contains, last))


def test_a_large_get_spills_the_last_copies_of_a_store_that_was_nearly_empty(
    start_cluster, scratch
):
    cluster = start_cluster(3, store="32MiB", timeout="10m", spill_dir=scratch)
    maker, reader, other = map(cluster.connect, range(3))
    cache_on(reader, *(refs := maker.put_many(SMALL[:6], detached=True)))
    cluster.nodes[0].kill()
    time.sleep(3)  # Nothing shows that the reader's node has seen its link break.
    reader.get(other.put(bytes(29 * MIB))).release()
    assert all(map(reader.contains, refs))
    assert reader.get_many(refs) == SMALL[:6]


@pytest.mark.soak
def test_a_get_just_after_a_crash_evicts_no_last_copy(scratch):
    for _ in range(60):
        with plasmid.LocalCluster(3, store="32MiB", timeout="10m", spill_dir=scratch) as cluster:
            maker, reader, other = map(cluster.connect, range(3))
            refs = maker.put_many([bytes([number]) * MIB for number in range(20)], detached=True)
            cache_on(reader, *refs)
            wanted = other.put(bytes(13 * MIB))
            cluster.nodes[0].kill()
            reader.get(wanted).release()
            assert all(map(reader.contains, refs))


def test_two_copies_outlast_an_eviction_before_any_sign_of_a_loss(start_cluster):
    cluster = start_cluster(4, store="32MiB", timeout=4)
    maker, reader, other, _ = stores = list(map(cluster.connect, range(4)))
    for store in reader, other:
        store.drain()
    refs = maker.put_many(SMALL, detached=True, copies=2)
    for store in stores[1:3]:
        store.resume()
    cache_on(reader, *refs)
    wanted = other.put(bytes(13 * MIB))
    with frozen(cluster.nodes[0]):
        reader.get(wanted).release()
        assert not all(map(reader.contains, refs))
        assert reader.get_many(refs) == SMALL


def test_a_stopping_node_costs_a_paused_worker_no_possible_last_copy(start_cluster, start_owner):
    """It stays with its own last copy until that worker has answered."""
    cluster = start_cluster(3, store="32MiB", timeout=2)
    reader = cluster.connect(1)
    with plasmid.Store(cluster.nodes[0].socket) as loader:
        result = loader.put(data := os.urandom(20 * MIB), detached=True)
    worker, refs, _ = start_owner(cluster.nodes[1], cluster.nodes[2], *[MIB] * 20)
    cache_on(reader, *refs)
    worker.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, worker.pid, os.WSTOPPED | os.WNOWAIT)  # Or it may yet answer.
    cluster.nodes[2].freeze()
    cluster.nodes[0].process.terminate()
    time.sleep(16)
    assert all(map(reader.contains, refs)), (
        [Path(f"/proc/{each.pid}/stat").read_text() for each in (worker, cluster.nodes[2])],
        [node.log.read_text() for node in cluster.nodes],
    )
    assert cluster.nodes[0].process.poll() is None
    assert "event=staying" in cluster.nodes[0].log.read_text()
    worker.kill()
    assert cluster.nodes[0].process.wait() == 0
    assert reader.get(result) == data
