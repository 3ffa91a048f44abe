"""A list is whole, or raises in time with what is lost or who is missing, and what it found."""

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
from listings import found_by, loss_of, wait_for_counts, when_whole
from plasmid import datasets
from plasmid_bench import network
from support import PROGRAM, flip_bit, frozen, run, wait_for_view_links, wait_until


def wait_until_down(store, *nodes):
    names = {node.name for node in nodes}
    wait_until(lambda: not names & set(store.nodes()), "they are down")


def wait_until_closed():
    """A share is closed once it has been idle for a timeout."""
    time.sleep(1.5 * TIMEOUT)


def names_of(listed):
    return sorted(each["name"] for each in listed)


@pytest.fixture
def path(scratch):
    (path := scratch / "calls").write_bytes(b"GATTACA")
    return path


def test_refs_raises_for_a_paused_writer_with_what_the_others_have(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    near, far = (cluster.connect(index).put(b"GATTACA", job=job) for index in (1, 2))
    wait_for_counts(store, job, objects=2)

    async def raised_by_asyncio():
        async with await plasmid.aio.connect(cluster.nodes[0].socket) as other:
            return await asyncio.gather(other.refs(job), other.jobs(), return_exceptions=True)

    with frozen(cluster.nodes[2]):
        with raises_in_time(plasmid.Error, cluster) as raised:
            store.refs(job)
        assert cluster.names[2] in str(raised.value)
        assert raised.value.results == [near]
        error = pickle.loads(pickle.dumps(loss_of(store.refs, job)))
        assert (error.results, len(error.lost)) == ([near], 2)  # The object, and a doubt.
        assert cluster.names[2] in str(error)
        wait_for_counts(store, job, objects=2, lost=1, in_doubt=True)
        again, (listed,) = asyncio.run(raised_by_asyncio())
        assert (again.results, again.lost, listed.lost) == ([near], error.lost, 1)
        shown = run(PROGRAM, "jobs", "--socket", cluster.nodes[0].socket, "--json", check=True)
        assert json.loads(shown.stdout)[0]["lost"] == 1
        assert "1 lost" in run(PROGRAM, "jobs", "--socket", cluster.nodes[0].socket).stdout
    assert set(when_whole(store.refs, job)) == {near, far}
    wait_for_counts(store, job, objects=2, lost=0, in_doubt=False)


def test_ls_raises_for_a_paused_node_that_has_a_sole_copy(start_cluster, path):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    near, far = (datasets.put(cluster.connect(index), path, copies=1) for index in (1, 2))
    time.sleep(TIMEOUT / 4)  # Until it is published, the error can name only its writer.
    with frozen(cluster.nodes[2]):
        with raises_in_time(plasmid.Error, cluster) as raised:
            datasets.ls(store)
        assert names_of(raised.value.results) == [near]
        assert far in str(loss_of(datasets.ls, store))
        shown = run(PROGRAM, "ls", "--socket", cluster.nodes[0].socket, "--json")
        assert (shown.returncode, names_of(json.loads(shown.stdout))) == (1, [near])
        assert cluster.names[2] in shown.stderr
    assert names_of(when_whole(lambda: datasets.ls(store))) == sorted([near, far])


def test_a_loss_spoils_only_its_own_job_and_only_until_it_is_accepted(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job, other = store.job("cohort", copies=1), store.job("other", copies=1)
    kept = store.put(b"ACGT", job=job)
    cluster.connect(2).put(b"GATTACA", job=job)
    cluster.nodes[2].kill()
    assert [store.put(b"ACGT", job=other)] == store.refs(other)
    wait_until_down(store, cluster.nodes[2])
    store.remove_node(cluster.names[2])
    store.free(loss_of(store.refs, job).lost)
    assert store.refs(job) == [kept]
    wait_for_counts(store, job, objects=1, lost=0, in_doubt=False)


def test_the_commands_accept_a_loss(start_cluster, path):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, doomed, socket = cluster.connect(0), cluster.connect(2), cluster.nodes[0].socket
    kept = store.put(b"ACGT", detached=True)
    name = datasets.put(store, path, copies=1)
    doomed.put(b"GATTACA", detached=True)
    datasets.put(doomed, path, copies=1)
    cluster.nodes[2].kill()
    (standing,) = store.jobs()
    assert "plasmid jobs --accept-loss" in str(loss_of(store.refs, standing))
    assert "plasmid ls --accept-loss" in str(loss_of(datasets.ls, store))
    run(PROGRAM, "jobs", "--socket", socket, "--accept-loss", standing.label, check=True)
    shown = run(PROGRAM, "ls", "--socket", socket, "--accept-loss", "--json", check=True)
    assert (store.refs(standing), names_of(json.loads(shown.stdout))) == ([kept], [name])


@pytest.mark.parametrize("is_closed", [False, True])
def test_three_of_six_crash_and_are_removed(start_cluster, is_closed):
    cluster = start_cluster(6, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", detached=True)
    stores = [cluster.connect(index) for index in range(6)]
    saved = [ref for each in stores for ref in each.put_many([b"GATTACA"] * 100, job=job)]
    doomed = set(cluster.names[3:])
    holders = store.locations_many(saved)
    kept = {ref for ref, names in zip(saved, holders, strict=True) if not set(names) <= doomed}
    assert len(kept) < len(saved)
    wait_until_closed() if is_closed else wait_for_counts(store, job, objects=len(saved))
    for node in cluster.nodes[3:]:
        node.freeze()
    for node in cluster.nodes[3:]:
        node.kill()
    wait_until_down(store, *cluster.nodes[3:])
    for name in doomed:
        store.remove_node(name)
    wait_for_counts(store, job, lost=len(saved) - len(kept), in_doubt=not is_closed)
    wait_until(
        lambda: any("objects_lost" in n.log.read_text() for n in cluster.nodes), "a log line"
    )
    error = loss_of(store.refs, job)
    assert set(error.results) == kept
    assert len(error.lost) == len(saved) - len(kept) + (0 if is_closed else 3)
    store.free(error.lost)
    assert set(store.refs(job)) == kept
    wait_for_counts(store, job, objects=len(kept), lost=0, short_of_copies=0, in_doubt=False)


def test_idle_machines_that_vanish_hold_up_no_list(start_cluster):
    cluster = start_cluster(10, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=3)
    saved = {ref for i in range(10) for ref in cluster.connect(i).put_many([b"A"] * 9, job=job)}
    wait_until_closed()
    with frozen(cluster.nodes[8]), frozen(cluster.nodes[9]):
        assert [each.objects for each in store.jobs()] == [len(saved)]
        assert len(store.nodes()) == 10, "it has waited for nobody to be found down"
        wait_until_down(store, *cluster.nodes[8:])
        assert set(store.refs(job)) == saved


def test_a_writer_that_vanishes_holds_up_a_list_for_two_timeouts_at_most(start_testbed):
    testbed = start_testbed(5)
    store, writer = testbed.connect(0), testbed.connect(4)
    job = store.job("cohort", copies=2)
    saved = [writer.put(b"published", job=job)]
    wait_until(lambda: len(writer.nodes()) == 5, "it knows all")
    writer.jobs()
    testbed.separate(4, [network.CATALOG])
    saved += [writer.put(b"unpublished", job=job) for _ in range(20)]
    with frozen(testbed.nodes[4]):
        with contextlib.suppress(plasmid.NodeUnreachable):
            assert store.refs(job) == saved
        assert store.refs(job) == saved  # Each call takes a timeout at most.


def test_nodes_that_are_replaced_without_notice_need_no_operator(start_cluster):
    cluster = start_cluster(9, timeout=TIMEOUT)
    stores = [cluster.connect(index) for index in range(9)]
    store, saved = stores[0], set()
    job = store.job("cohort", copies=2)
    for victim in range(8, 2, -1):
        saved.update(each.put(b"GATTACA", job=job) for each in stores[: victim + 1])
        cluster.nodes[victim].freeze()
        wait_until_down(store, cluster.nodes[victim])
        assert set(store.refs(job)) == saved
        wait_for_counts(store, job, objects=len(saved), short_of_copies=0, lost=0, in_doubt=False)
        cluster.nodes[victim].kill()


def test_jobs_counts_all_while_the_shares_of_a_short_heir_take_turns(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT, heap="16MiB")
    stores = [cluster.connect(index) for index in range(5)]
    jobs = [stores[0].job(str(number)) for number in range(600)]
    for job in jobs:
        for store in stores:
            store.put(b"GATTACA", job=job)
    wait_until_closed()
    for node in cluster.nodes[:2:-1]:
        node.kill()
        wait_until_down(stores[0], node)
        assert [job.objects for job in stores[0].jobs()] == [5] * len(jobs)


def test_two_copies_are_listed_while_one_member_after_another_vanishes(start_cluster, path):
    cluster = start_cluster(6, timeout=TIMEOUT)
    stores = [cluster.connect(index) for index in range(6)]
    store = stores[0]
    job = store.job("cohort", copies=2)
    saved = {ref for each in stores for ref in each.put_many([b"GATTACA"] * 20, job=job)}
    names = sorted(datasets.put(each, path, copies=2) for each in stores)

    def holders():
        alive = set(store.nodes())
        of_datasets = [each["primaries"] for each in found_by(datasets.ls, store)]
        return [alive & set(each) for each in [*store.locations_many(list(saved)), *of_datasets]]

    for node in cluster.nodes[:2:-1]:
        node.kill()
        wait_until_down(store, node)
        wait_until(lambda: all(len(each) == 2 for each in holders()), "its copies are made again")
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
    wait_until_closed()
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
    holders = store.locations_many(refs)
    pair = next(set(names) for names in holders if store.node not in names)
    doomed = [node for node in cluster.nodes if node.name in pair]
    for fault in ("freeze", "kill"):
        for node in doomed:
            getattr(node, fault)()
    wait_until_down(store, *doomed)
    error = loss_of(store.refs, job)
    assert error.lost == [ref for ref, at in zip(refs, holders, strict=True) if set(at) == pair]
    assert sorted([*error.results, *error.lost]) == sorted(refs)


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
        assert loss_of(store.refs, job).results == []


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
    assert (loss_of(driver.refs, job).results if is_cancelled else driver.refs(job)) == [ref]


def test_a_job_is_listed_after_two_machines_vanish_together(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT)
    store = cluster.connect(0)
    ref = store.put(b"GATTACA", job=(job := store.job("cohort", copies=2)))
    with frozen(cluster.nodes[3]), frozen(cluster.nodes[4]):
        time.sleep(2 * TIMEOUT)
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
        assert loss_of(store.refs, job).results == []
    assert when_whole(lambda: store.refs(job)) == [ref]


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
        with contextlib.suppress(plasmid.ObjectLost):
            assert len(store.refs(job)) == 1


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
        assert loss_of(store.refs, job).results == []
    assert when_whole(lambda: store.refs(job)) == [ref]


def test_nothing_that_is_saved_beyond_a_cut_is_left_out_in_silence(start_testbed, path):
    testbed = start_testbed(5)
    near, far = testbed.connect(0), testbed.connect(4)
    job = near.job("cohort", copies=2, detached=True)
    for index in (3, 4):
        testbed.separate(index, [0, 1, 2])
    wait_until_down(near, *testbed.nodes[3:])
    wait_until_down(far, *testbed.nodes[:3])
    far.put(b"GATTACA", job=job)
    other = far.job("cohort", detached=True)
    datasets.put(far, path, copies=2)
    assert set(near.jobs()) == {job, other}
    for _ in range(2):  # While its shares are open, and once they are closed.
        for listing in (lambda: near.refs(job), lambda: datasets.ls(near)):
            with pytest.raises(plasmid.NodeUnreachable, match=testbed.nodes[4].name):
                listing()


def test_a_node_that_is_cut_off_makes_nothing_that_others_would_list_without(start_testbed, path):
    testbed = start_testbed(3)
    near, far = testbed.connect(0), testbed.connect(2)
    testbed.strike(2, "cut")
    for make in (lambda: far.job("cohort"), lambda: datasets.put(far, path, copies=1)):
        with raises_in_time(plasmid.NodeUnreachable, testbed):
            make()
    assert near.jobs() == datasets.ls(near) == []


def test_puts_into_an_open_share_need_no_catalog(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=2)
    saved = [store.put(b"GATTACA", job=job)]
    cluster.catalog.kill()
    for call in (
        store.jobs,
        lambda: store.refs(job),
        lambda: cluster.connect(1).put(b"A", job=job),
    ):
        with raises_in_time(plasmid.NodeUnreachable, cluster) as raised:
            call()
        assert cluster.catalog.address in str(raised.value)
        saved += store.scatter([b"GATTACA"] * 3, cluster.names, job=job)
    cluster.catalog.restart()
    assert when_whole(cluster.connect(2).refs, job) == saved


def test_a_put_that_makes_do_with_one_copy_waits_for_the_catalog_only_once(start_testbed):
    testbed = start_testbed(2)
    store = testbed.connect(0)
    job = store.job("cohort")
    store.put(b"GATTACA", job=job)
    wait_for_counts(store, job, objects=1)
    testbed.separate(0, [network.CATALOG])
    testbed.connect(1).drain(force=True)
    with raises_in_time(plasmid.NodeUnreachable, testbed) as raised:
        store.put(b"GATTACA", job=job)
    assert "needs the catalog" in str(raised.value)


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
        store.free(refs)
    wait_until(lambda: len(store.nodes()) == 4, "it is back")
    assert when_whole(lambda: store.refs(job)) == []


def test_status_says_that_its_datasets_may_be_incomplete(start_cluster, path):
    cluster = start_cluster(3, timeout=TIMEOUT)
    for index, label in enumerate(("near", "far")):
        datasets.put(cluster.connect(index), path, copies=1, label=label)
    cluster.nodes[1].kill()
    shown = run(PROGRAM, "status", "--socket", cluster.nodes[0].socket)
    assert shown.returncode == 1
    assert "near" in shown.stdout and cluster.names[1] in shown.stdout


def test_nodes_that_restart_without_the_only_holder_give_no_empty_list(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    job = cluster.connect(0).job("cohort", detached=True)
    with frozen(cluster.nodes[0]):
        for node in cluster.nodes[1:]:
            node.kill()
        for node in cluster.nodes[1:]:
            node.restart()
        assert cluster.connect(1).jobs() == [job]


def test_a_lost_object_is_listed_after_its_founder_has_restarted(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    job = cluster.connect(0).job("cohort", copies=1, detached=True)
    cluster.connect(0).scatter([b"GATTACA"], [cluster.names[1]], job=job)
    for index in (1, 0):
        cluster.nodes[index].restart()
    assert loss_of(cluster.connect(2).refs, job).results == []


def test_a_job_is_listed_that_two_members_made_after_they_were_cut_off_in_turn(start_testbed):
    testbed = start_testbed(5)
    near, far = testbed.connect(0), testbed.connect(4)
    with frozen(testbed.nodes[3]):
        for index in (3, 4):
            testbed.separate(index, [0, 1, 2])
            wait_until_down(near, testbed.nodes[index])
    job = when_whole(lambda: far.job("cohort", detached=True))
    assert near.jobs() == [job]
