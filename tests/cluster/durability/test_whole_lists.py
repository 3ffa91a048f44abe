"""A list is whole, or raises in time with the missing nodes' names and what it found."""

import asyncio
import contextlib
import json
import os
import pickle
import time

import pytest

import plasmid
import plasmid.aio
from faults import TIMEOUT, raises_in_time
from listings import wait_until_settled
from plasmid import datasets
from support import PROGRAM, flip_bit, frozen, run, wait_for_view_links, wait_until


def wait_until_down(store, *nodes):
    names = {node.name for node in nodes}
    wait_until(lambda: not names & set(store.nodes()), "they are down")


def when_whole(listing):
    """The first list that is given as whole."""
    lists = []

    def is_whole():
        with contextlib.suppress(plasmid.NodeUnreachable):
            lists.append(listing())
        return lists

    wait_until(is_whole, "the list is whole")
    return lists[0]


def names_of(listed):
    return sorted(each["name"] for each in listed)


@pytest.fixture
def path(scratch):
    (path := scratch / "calls").write_bytes(b"GATTACA")
    return path


def test_refs_and_jobs_raise_for_a_paused_node_with_what_the_others_have(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    near, far = (cluster.connect(index).put(b"GATTACA", job=job) for index in (1, 2))

    async def found_by_asyncio():
        async with await plasmid.aio.connect(cluster.nodes[0].socket) as other:
            errors = await asyncio.gather(other.refs(job), other.jobs(), return_exceptions=True)
        return [error.results for error in errors]

    with frozen(cluster.nodes[2]):
        with raises_in_time(plasmid.NodeUnreachable, cluster) as raised:
            store.refs(job)
        assert cluster.names[2] in str(raised.value)
        assert pickle.loads(pickle.dumps(raised.value)).results == [near]
        assert asyncio.run(found_by_asyncio()) == [[near], [job]]
        shown = run(PROGRAM, "jobs", "--socket", cluster.nodes[0].socket, "--json")
        assert (shown.returncode, json.loads(shown.stdout)[0]["objects"]) == (1, 1)
        assert cluster.names[2] in shown.stderr
    assert set(when_whole(lambda: store.refs(job))) == {near, far}


def test_ls_raises_for_a_paused_node_that_has_a_sole_copy(start_cluster, path):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    near, far = (datasets.put(cluster.connect(index), path, copies=1) for index in (1, 2))
    with frozen(cluster.nodes[2]):
        with raises_in_time(plasmid.NodeUnreachable, cluster) as raised:
            datasets.ls(store)
        assert names_of(raised.value.results) == [near]
        wait_until_down(store, cluster.nodes[2])
        shown = run(PROGRAM, "ls", "--socket", cluster.nodes[0].socket, "--json")
        assert (shown.returncode, names_of(json.loads(shown.stdout))) == (1, [near])
        assert cluster.names[2] in shown.stderr
    assert names_of(when_whole(lambda: datasets.ls(store))) == sorted([near, far])


def test_a_crashed_node_counts_until_it_is_removed_and_not_for_later_jobs(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    cluster.connect(2).put(b"GATTACA", job=job)
    cluster.nodes[2].kill()
    wait_until_down(store, cluster.nodes[2])
    later = store.job("later", copies=1)
    assert [store.put(b"ACGT", job=later)] == store.refs(later)
    with pytest.raises(plasmid.NodeUnreachable, match=cluster.names[2]):
        store.refs(job)
    store.remove_node(cluster.names[2])
    assert store.refs(job) == []


def test_jobs_raises_only_for_a_node_that_had_detached_objects(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    store = cluster.connect(0)
    cluster.connect(2).put(b"GATTACA", detached=True)
    with frozen(cluster.nodes[3]):
        assert [job.objects for job in when_whole(store.jobs)] == [1]
    wait_until(lambda: len(store.nodes()) == 4, "it is back")
    with frozen(cluster.nodes[2]):
        wait_until_down(store, cluster.nodes[2])
        with pytest.raises(plasmid.NodeUnreachable, match=cluster.names[2]):
            store.jobs()


def test_two_copies_are_listed_while_one_member_after_another_vanishes(start_cluster, path):
    cluster = start_cluster(6, timeout=TIMEOUT)
    stores = [cluster.connect(index) for index in range(6)]
    store = stores[0]
    job = store.job("cohort", copies=2)
    saved = {ref for each in stores for ref in each.put_many([b"GATTACA"] * 20, job=job)}
    names = sorted(datasets.put(each, path, copies=2) for each in stores)
    for node in cluster.nodes[:2:-1]:
        node.kill()
        wait_until_down(store, node)
        wait_until(lambda: store.stats()["members_unsettled"] == 0, "its copies are made again")
        assert set(store.refs(job)) == saved
        assert [each.objects for each in store.jobs()] == [120]
        assert names_of(datasets.ls(store)) == names


def without(cluster, names):
    return [node for node in cluster.nodes if node.name not in names]


@pytest.mark.parametrize("second", ["kill", "restart", "freeze"])
def test_lists_are_whole_after_two_fall_together_and_nothing_is_lost(start_cluster, path, second):
    cluster = start_cluster(7, timeout=TIMEOUT)
    wait_for_view_links(cluster)
    store, doomed = cluster.connect(0), cluster.connect(1)
    job = store.job("cohort", copies=2)
    refs = [each.put(b"GATTACA", job=job) for each in (store, doomed)]
    name = datasets.put(store, path, copies=2)
    other = without(cluster, [store.node, *store.locations(refs[1])])[0]
    cluster.nodes[1].kill()
    getattr(other, second)()
    wait_until_down(store, cluster.nodes[1])
    assert set(when_whole(lambda: store.refs(job))) == set(refs)
    assert [each.objects for each in when_whole(store.jobs)] == [2]
    assert names_of(when_whole(lambda: datasets.ls(store))) == [name]
    other.kill()


def test_a_living_founder_lists_what_was_lost_with_two_holders(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT)
    wait_for_view_links(cluster)
    store = cluster.connect(0)
    job = store.job("cohort", copies=2)
    refs = store.scatter([b"GATTACA"] * 100, cluster.names[1:] * 25, job=job)
    for node in cluster.nodes[3:]:
        node.kill()
    wait_until_down(store, *cluster.nodes[3:])
    assert set(when_whole(lambda: store.refs(job))) == set(refs)


@pytest.mark.parametrize("fault", ["kill", "restart"])
def test_a_founder_that_falls_with_its_other_holder_fails_the_list(start_cluster, fault):
    cluster = start_cluster(5, timeout=TIMEOUT)
    founder = cluster.connect(0)
    job = founder.job("cohort", copies=2, detached=True)
    holders = founder.locations(founder.put(b"GATTACA", job=job))
    (holder,) = (node for node in cluster.nodes[1:] if node.name in holders)
    with frozen(holder), plasmid.connect(without(cluster, holders)[0].socket) as store:
        getattr(cluster.nodes[0], fault)()
        wait_until_down(store, holder)
        time.sleep(TIMEOUT)  # For an audit, which must not succeed.
        with pytest.raises(plasmid.NodeUnreachable, match=holder.name):
            store.refs(job)


def test_a_founder_that_leaves_beside_a_crash_fails_no_list(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=2)
    refs = [cluster.connect(index).put(b"GATTACA", job=job) for index in (1, 2) * 20]
    with frozen(cluster.nodes[2]):
        cluster.connect(1).drain()
        cluster.nodes[1].restart()
        wait_until_down(store, cluster.nodes[2])
        assert set(when_whole(lambda: store.refs(job))) == set(refs)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_node_that_was_drained_and_then_killed_fails_no_list(start_cluster, is_cancelled):
    cluster = start_cluster(3, timeout=TIMEOUT)
    wait_for_view_links(cluster)
    driver, leaving = cluster.connect(0), cluster.connect(1)
    job = driver.job("cohort", copies=1)
    ref = leaving.put(b"GATTACA", job=job)
    leaving.drain()
    if is_cancelled:
        run(PROGRAM, "drain", "--cancel", "--socket", cluster.nodes[1].socket, check=True)
        leaving.put(b"ACGT", job=job)
    cluster.nodes[1].kill()
    wait_until_down(driver, cluster.nodes[1])
    with pytest.raises(plasmid.NodeUnreachable) if is_cancelled else contextlib.nullcontext():
        assert driver.refs(job) == [ref]


def test_a_dataset_with_many_copies_does_not_keep_a_loss_unsettled(start_cluster, path):
    cluster = start_cluster(5, timeout=TIMEOUT)
    store = cluster.connect(0)
    cluster.connect(4).drain()
    datasets.put(store, path, copies=4)
    cluster.nodes[3].kill()
    wait_until_down(store, cluster.nodes[3])
    wait_until_settled(store)


@pytest.mark.xfail(
    reason="journal/bugs/jobs-lists-raise-for-two-that-vanish.md", raises=plasmid.NodeUnreachable
)
def test_a_job_is_listed_after_two_machines_vanish_together(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT)
    store = cluster.connect(0)
    ref = store.put(b"GATTACA", job=(job := store.job("cohort", copies=2)))
    with frozen(cluster.nodes[3]), frozen(cluster.nodes[4]):
        time.sleep(2 * TIMEOUT)
        assert store.refs(job) == [ref]


def assert_never_short(store, job, ref, paused):
    wait_until_down(store, paused)
    time.sleep(TIMEOUT)  # For an audit.
    with contextlib.suppress(plasmid.NodeUnreachable):
        assert store.refs(job) == [ref]


def test_a_paused_founder_counts_if_the_other_copy_is_damaged(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    home, data = cluster.connect(0), os.urandom(50_000)
    ref = home.put(data, job=(job := home.job("cohort", copies=2)))
    (second,) = (cluster.names.index(name) for name in home.locations(ref) if name != home.node)
    store = cluster.connect(second)
    flip_bit(cluster.nodes[second], data, 100)
    with frozen(cluster.nodes[0]):
        with pytest.raises(plasmid.Error):
            store.get(ref)
        assert_never_short(store, job, ref, cluster.nodes[0])
    assert when_whole(lambda: store.refs(job)) == [ref]
    wait_until_settled(store)


def test_the_only_node_in_service_counts_though_it_saved_two_copies(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    home, store = cluster.connect(0), cluster.connect(1)
    home.put(b"GATTACA", job=(job := home.job("cohort")))
    for index in (1, 2):
        cluster.connect(index).drain()
    assert len(store.refs(job)) == 1
    time.sleep(TIMEOUT)  # For the gossip.
    with frozen(cluster.nodes[0]):
        wait_until_down(store, cluster.nodes[0])
        with pytest.raises(plasmid.NodeUnreachable, match=home.node):
            store.refs(job)


def test_a_paused_holder_counts_though_the_other_one_is_removed(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT)
    job = cluster.connect(0).job("cohort", copies=2, detached=True)
    ref = cluster.connect(0).put(b"GATTACA", job=job)
    holders = cluster.connect(0).locations(ref)
    crashed, paused = (node for node in cluster.nodes if node.name in holders)
    store = cluster.connect(next(i for i, name in enumerate(cluster.names) if name not in holders))
    with frozen(paused):
        crashed.kill()
        wait_until_down(store, crashed, paused)
        store.remove_node(crashed.name)
        with pytest.raises(plasmid.NodeUnreachable, match=paused.name):
            store.refs(job)
    assert when_whole(lambda: store.refs(job)) == [ref]


def test_nothing_that_is_made_beyond_a_cut_is_left_out_in_silence(start_testbed, path):
    testbed = start_testbed(5)
    near, far = testbed.connect(0), testbed.connect(4)
    wait_until_settled(near)
    job = near.job("cohort", copies=2, detached=True)
    for index in (3, 4):
        testbed.separate(index, [0, 1, 2])
    wait_until_down(near, *testbed.nodes[3:])
    wait_until_down(far, *testbed.nodes[:3])
    far.put(b"GATTACA", job=job)
    far.job("cohort", detached=True)
    datasets.put(far, path, copies=2)
    for listing in (near.jobs, lambda: near.refs(job), lambda: datasets.ls(near)):
        with pytest.raises(plasmid.NodeUnreachable, match=testbed.nodes[4].name):
            listing()
    ended = run(PROGRAM, "jobs", "--socket", testbed.nodes[0].socket, "--end", "cohort")
    assert ended.returncode == 1
    assert job.id in ended.stderr
    near.put(b"it lives", job=job)


def test_a_node_that_is_cut_off_makes_nothing_that_others_would_list_without(start_testbed, path):
    testbed = start_testbed(3)
    near, far = testbed.connect(0), testbed.connect(2)
    wait_until_settled(near)
    testbed.separate(2, [0, 1])
    for make in (lambda: far.job("cohort"), lambda: datasets.put(far, path, copies=1)):
        with raises_in_time(plasmid.NodeUnreachable, testbed):
            make()
    assert when_whole(near.jobs) == datasets.ls(near) == []


def test_ls_raises_behind_one_cut_link(start_testbed, path):
    testbed = start_testbed(4)
    datasets.put(testbed.connect(1), path, copies=1)
    testbed.separate(0, [1])
    with raises_in_time(plasmid.NodeUnreachable, testbed) as raised:
        datasets.ls(testbed.connect(0))
    assert testbed.nodes[1].name in str(raised.value)


@pytest.mark.parametrize("label", ["cohort", "0123456789abcdef"])
def test_the_command_ends_a_job_by_its_label_though_it_cannot_be_counted(start_testbed, label):
    testbed = start_testbed(4)
    driver = testbed.connect(0)
    job = driver.job(label, detached=True)
    assert driver.jobs() == [job]
    testbed.separate(0, [3])
    ended = run(PROGRAM, "jobs", "--socket", testbed.nodes[0].socket, "--end", label)
    assert ended.returncode == 0, ended.stderr
    with pytest.raises(plasmid.JobEnded):
        driver.put(b"late", job=job)


def test_a_founder_that_resumes_lists_nothing_that_was_freed_meanwhile(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    refs = cluster.connect(3).put_many([b"GATTACA"] * 10, job=job)
    with frozen(cluster.nodes[3]):
        wait_until_down(store, cluster.nodes[3])
        wait_until(lambda: cluster.connect(1).stats()["members_unsettled"] == 0, "all know")
        store.free(refs)
    wait_until(lambda: len(store.nodes()) == 4, "it is back")
    assert when_whole(lambda: store.refs(job)) == []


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


def test_status_says_that_its_datasets_may_be_incomplete(start_cluster, path):
    cluster = start_cluster(3, timeout=TIMEOUT)
    for index, label in enumerate(("near", "far")):
        datasets.put(cluster.connect(index), path, copies=1, label=label)
    cluster.nodes[1].kill()
    shown = run(PROGRAM, "status", "--socket", cluster.nodes[0].socket)
    assert shown.returncode == 1
    assert "near" in shown.stdout and "may be incomplete" in shown.stdout


def test_nodes_that_restart_without_the_only_holder_give_no_empty_list(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    job = cluster.connect(0).job("cohort", detached=True)
    with frozen(cluster.nodes[0]):
        for node in cluster.nodes[1:]:
            node.kill()
        for node in cluster.nodes[1:]:
            node.restart()
        store = cluster.connect(1)
        wait_until_down(store, cluster.nodes[0])
        with pytest.raises(plasmid.NodeUnreachable, match=cluster.names[0]):
            store.jobs()
    assert when_whole(store.jobs) == [job]


def test_an_object_that_was_on_every_node_does_not_keep_a_loss_unsettled(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    store = cluster.connect(0)
    store.put(b"GATTACA", job=store.job("reference", copies=4))
    cluster.nodes[3].kill()
    wait_until_down(store, cluster.nodes[3])
    wait_until_settled(store)


@pytest.mark.xfail(reason="journal/bugs/jobs-lists-forget-lost-objects.md", raises=AssertionError)
def test_a_lost_object_is_listed_after_its_founder_has_restarted(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    job = cluster.connect(0).job("cohort", copies=1, detached=True)
    refs = cluster.connect(0).scatter([b"GATTACA"], [cluster.names[1]], job=job)
    for index in (1, 0):
        cluster.nodes[index].restart()
    assert when_whole(lambda: cluster.connect(2).refs(job)) == refs


@pytest.mark.xfail(reason="journal/bugs/jobs-lists-miss-late-company.md", raises=AssertionError)
def test_a_job_is_listed_that_two_members_made_after_they_were_cut_off_in_turn(start_testbed):
    testbed = start_testbed(5)
    near, far = testbed.connect(0), testbed.connect(4)
    wait_until_settled(near)
    with frozen(testbed.nodes[3]):
        for index in (3, 4):
            testbed.separate(index, [0, 1, 2])
            wait_until_down(near, testbed.nodes[index])
            wait_until(lambda: near.stats()["members_unsettled"] == 0, "it is settled")
    job = when_whole(lambda: far.job("cohort", detached=True))
    with contextlib.suppress(plasmid.NodeUnreachable):
        assert near.jobs() == [job]
