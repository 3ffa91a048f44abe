"""`locations` of a job's objects raises if a silent node may have what is lacking."""

import pytest

import plasmid
import plasmid.aio
from faults import TIMEOUT, raises_in_time
from listings import when_whole
from support import frozen, wait_until


def wait_until_down(store, *nodes):
    names = {node.name for node in nodes}
    wait_until(lambda: not names & set(store.nodes()), "they are down")


def test_locations_raises_only_for_the_objects_that_a_paused_node_may_have(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    refs = [cluster.connect(index).put(b"GATTACA", job=job) for index in (1, 2)]
    with frozen(cluster.nodes[2]):
        wait_until_down(store, cluster.nodes[2])
        with pytest.raises(plasmid.NodeUnreachable, match=cluster.names[2]) as raised:
            store.locations_many(refs)
        assert raised.value.results[0] == [cluster.names[1]]
    assert when_whole(lambda: store.locations(refs[1])) == [cluster.names[2]]


@pytest.mark.parametrize("fault", ["killed", "cut from the caller"])
def test_locations_of_many_objects_waits_only_once(start_testbed, fault):
    testbed = start_testbed(4, timeout=(timeout := 2 * TIMEOUT), heap="128MiB")
    store = testbed.connect(0)
    job = store.job("cohort", copies=1, detached=True)
    refs = testbed.connect(1).put_many([b"A"] * 300_000, job=job)
    testbed.nodes[1].kill() if fault == "killed" else testbed.separate(0, [1])
    with pytest.raises(plasmid.NodeUnreachable, match=testbed.nodes[1].name) as raised:
        store.locations_many(refs, timeout=4 * timeout)  # A wait for each window takes 7 T.
    assert set(map(type, raised.value.results)) == {plasmid.NodeUnreachable}


def test_locations_raises_on_a_node_that_is_cut_off(start_testbed):
    testbed = start_testbed(4)
    stores = [testbed.connect(index) for index in range(4)]
    ref = stores[0].put(b"GATTACA", job=stores[0].job("cohort", copies=2))
    holders = stores[0].locations(ref)
    index, store = next((i, each) for i, each in enumerate(stores) if each.node not in holders)
    heal = testbed.strike(index, "cut")
    wait_until(lambda: store.nodes() == [store.node], "it has all others down")
    with raises_in_time(plasmid.NodeUnreachable, testbed):
        store.locations(ref)
    heal()
    assert set(when_whole(lambda: store.locations(ref))) >= set(holders)


def test_a_node_that_reads_from_dozens_of_shares_still_reports_and_obeys_frees(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    writer, reader = cluster.connect(0), cluster.connect(1)
    jobs = [writer.job(f"sample {number}", copies=1) for number in range(48)]
    refs = [writer.put(b"GATTACA", job=job) for job in jobs]
    assert reader.get_many(refs) == [b"GATTACA"] * len(refs)
    writer.free(refs[::2])
    wait_until(lambda: reader.stats()["objects"] == len(refs) // 2, "the freed copies have gone")
    wait_until(
        lambda: all(reader.node in writer.locations(ref) for ref in refs[1::2]), "the rest is known"
    )


def test_a_cut_off_reader_remembers_the_frees_of_many_jobs(start_testbed):
    testbed = start_testbed(3)
    writer, reader = testbed.connect(0), testbed.connect(1)
    jobs = [writer.job(f"sample {number}", copies=1) for number in range(32)]
    refs = [writer.put(b"GATTACA", job=job) for job in jobs]
    assert reader.get_many(refs) == [b"GATTACA"] * len(refs)
    wait_until(lambda: all(len(each) == 2 for each in writer.locations_many(refs)), "all are known")
    writer.free(refs)
    wait_until(lambda: not any(map(reader.contains, refs)), "the copies have gone")
    testbed.strike(1, "cut")
    with pytest.raises(plasmid.Error) as raised:
        reader.get_many(refs)
    assert list(map(type, raised.value.results)) == [plasmid.ObjectFreed] * len(refs)
