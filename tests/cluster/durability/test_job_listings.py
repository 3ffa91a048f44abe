"""What `refs` and `jobs` say of a job is whole and true, or they raise."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT, raises_in_time
from listings import loss_of, wait_for_counts, when_whole
from machines import Machines
from support import KIB, PROGRAM, frozen, run, wait_until


def test_a_put_that_waits_for_its_second_copy_is_not_listed(start_cluster, background):
    cluster = start_cluster(2, store="32MiB")
    driver, task, other = (cluster.connect(index) for index in (0, 0, 1))
    job = driver.job("cohort")
    saved = task.put(b"GATTACA", job=job)
    filler = []
    with pytest.raises((plasmid.StoreFull, plasmid.Timeout)):
        while True:
            filler.append(other.put(bytes(128 * KIB), timeout=2))
    put = background(task.put, bytes(200 * KIB), job=job)
    wait_until(lambda: driver.stats()["store_primary_bytes"] >= 200 * KIB, "it has one copy")
    assert driver.refs(job) == [saved]
    other.free(filler)
    assert {put.result(), saved} == set(driver.refs(job))


def test_lost_objects_are_listed_until_they_are_freed(start_cluster):
    cluster = start_cluster(3, timeout=2)
    store = cluster.connect(0)
    refs = store.scatter([b"GATTACA"] * 10, [cluster.names[1]] * 10, detached=True)
    cluster.nodes[1].restart()
    with pytest.raises(plasmid.ObjectLost):
        store.get_many(refs)
    (standing,) = store.jobs()
    wait_for_counts(store, standing, objects=10, lost=10)
    listed = loss_of(store.refs, standing).lost
    assert sorted(listed) == sorted(refs)
    with pytest.raises(plasmid.ObjectLost):
        cluster.connect(2).get(listed[0])
    store.free(listed)
    wait_until(lambda: store.jobs() == [], "the standing job is empty")


def test_refs_raises_in_time_if_one_link_to_a_steward_is_cut(start_testbed):
    testbed = start_testbed(4)
    driver = testbed.connect(0)
    job = driver.job("cohort")
    testbed.connect(1).put_many([b"GATTACA"] * 100, job=job)
    testbed.separate(0, [1])
    with raises_in_time(plasmid.NodeUnreachable, testbed) as raised:
        driver.refs(job)
    assert testbed.nodes[1].name in str(raised.value)
    assert [each.objects for each in driver.jobs()] == [100]


def test_a_listing_leaves_out_no_member_whose_dials_a_firewall_rejects(scratch):
    rule = "ip daddr 10.99.0.2 ip protocol tcp reject with tcp reset"
    table = f"table ip wall {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
    with contextlib.ExitStack() as cleanup:
        machines = Machines(4, scratch, cleanup)
        names = [f"10.99.0.{host + 1}:7000" for host in range(4)]
        options = [machines.join, "--timeout=4"]
        driver, task, *_ = (
            machines.start(host, f"--listen={name}", *options) for host, name in enumerate(names)
        )
        wait_until(lambda: len(driver.nodes()) == len(task.nodes()) == 4, "all are up")
        job = driver.job("cohort", copies=1)
        saved = task.put(b"GATTACA", job=job)
        with machines.inside(0):
            run("nft", table, check=True)
        with contextlib.suppress(plasmid.NodeUnreachable):
            assert driver.refs(job) == [saved]


def test_refs_leaves_out_no_object_of_a_member_whose_firewall_rejects(machines, background):
    names = [*(f"10.99.0.1:{port}" for port in range(7000, 7005)), "10.99.0.2:7000"]
    driver, *_, far = (
        machines.start(index // 5, f"--listen={name}", machines.join)
        for index, name in enumerate(names)
    )
    wait_until(lambda: len(driver.nodes()) == 6, "all have joined")
    ref = far.put(b"GATTACA", job=(job := driver.job("cohort", copies=1)))
    chain = "type filter hook input priority 0; ip protocol tcp reject with tcp reset;"
    with machines.inside(1):
        run("nft", f"table ip wall {{ chain in {{ {chain} }}; }}", check=True)
    lists = []
    for _ in range(10):  # Long enough to be suspect, and too short to be down.
        lists.append(background(driver.refs, job))
        time.sleep(0.25)
    with machines.inside(1):
        run("nft", "flush ruleset", check=True)
    assert [each.result() for each in lists] == [[ref]] * 10


def test_the_command_ends_a_job_behind_a_cut_link(start_testbed):
    testbed = start_testbed(4)
    driver = testbed.connect(0)
    wait_until(lambda: len(driver.nodes()) == 4, "all have joined")
    job = driver.job("cohort", detached=True)
    testbed.separate(0, [3])
    ended = run(PROGRAM, "jobs", "--socket", testbed.nodes[0].socket, "--end", job.id)
    assert ended.returncode == 0, ended.stderr
    with pytest.raises(plasmid.JobEnded):
        driver.put(b"late", job=job)


def test_a_draft_that_is_given_up_keeps_no_share_open(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, writer = cluster.connect(0), cluster.connect(2)
    job = store.job("cohort", copies=1)
    refs = writer.scatter([b"GATTACA"], [store.node], job=job)
    with pytest.raises(ZeroDivisionError), writer.create(KIB, job=job):
        raise ZeroDivisionError
    time.sleep(1.5 * TIMEOUT)  # For its share to be closed.
    cluster.nodes[2].kill()
    wait_until(lambda: len(store.nodes()) == 2, "it is down")
    assert store.refs(job) == refs


def test_a_list_does_not_wait_for_its_turn_at_an_heir_whose_heap_is_full(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT, heap="16MiB", full_timeout=1)
    stores = [cluster.connect(index) for index in range(4)]
    saved = {}
    with pytest.raises(plasmid.StoreFull):
        while True:
            job = stores[len(saved) % 4].job("cohort", detached=True)
            saved[job] = {ref for each in stores for ref in each.put_many([b"A"] * 3, job=job)}
    time.sleep(1.5 * TIMEOUT)  # For the shares to be closed.
    cluster.nodes[3].kill()
    wait_until(lambda: len(stores[0].nodes()) == 3, "it is down")
    for job in list(saved)[::50]:
        assert set(stores[0].refs(job)) == saved[job]


def test_a_handle_from_lost_is_refused_by_every_read(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    ref = cluster.connect(2).put(b"GATTACA", job=job)
    wait_for_counts(store, job, objects=1)
    with frozen(cluster.nodes[2]):
        (handle,) = (each for each in loss_of(store.refs, job).lost if each.id == ref.id)
    assert when_whole(store.refs, job) == [ref] != [handle]
    for read in (
        store.get,
        store.adopt,
        lambda ref: store.get(ref, offset=0, length=0),
        lambda ref: list(store.stream([ref])),
        lambda ref: store.push([ref], cluster.names[1]).wait(),
    ):
        with pytest.raises(plasmid.InvalidArgument, match="can only be freed"):
            read(handle)
        read(ref)
