"""What was freed or has ended never comes back, and the records of that stay small."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import datasets
from plasmid_bench import network
from support import PATIENCE_SECONDS, frozen, in_parallel, wait_until


@pytest.mark.parametrize("writer", [0, 1], ids=["on the steward's node", "on another"])
def test_a_free_that_races_its_jobs_end_waits_for_no_timeout(start_cluster, background, writer):
    cluster = start_cluster(2, timeout="1h")
    driver, task = cluster.connect(0), cluster.connect(writer)
    for lead in range(300):
        job = driver.job("race")
        freeing = background(driver.free, task.put_many([b"ACGT"] * 5, job=job))
        time.sleep(lead * 1e-6)
        driver.end_job(job)
        freeing.result(PATIENCE_SECONDS)


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_free_of_another_clusters_ref_raises(start_cluster, scratch, nodes):
    here, elsewhere = start_cluster(nodes).connect(), start_cluster(nodes).connect()
    (scratch / "reads").write_bytes(b"ACGT")
    own, other = (store.put(b"ACGT", job=store.job("sample")) for store in (here, elsewhere))
    name = datasets.put(elsewhere, scratch / "reads")
    with pytest.raises(plasmid.InvalidArgument, match="its own cluster"):
        here.free([own, other])
    with pytest.raises(plasmid.InvalidArgument, match="its own cluster"):
        datasets.free(here, name)
    with pytest.raises(plasmid.ObjectFreed):
        here.get(own)
    assert bytes(elsewhere.get(other)) == b"ACGT"


def test_a_second_free_succeeds_after_the_catalog_has_forgotten_the_share(start_cluster, scratch):
    cluster = start_cluster(2, timeout=TIMEOUT)
    maker, other = cluster.connect(0), cluster.connect(1)
    (scratch / "reads").write_bytes(b"ACGT")
    ref, name = maker.put(b"ACGT", detached=True), datasets.put(maker, scratch / "reads")
    cluster.nodes[0].process.terminate()
    assert cluster.nodes[0].process.wait(PATIENCE_SECONDS) == 0
    for _ in range(2):
        other.free(ref)
        datasets.free(other, name)
    with pytest.raises(plasmid.ObjectFreed):
        other.get(ref)


def test_any_number_of_short_jobs_can_follow_each_other(start_cluster):
    store = start_cluster(2, heap="8MiB", full_timeout=3).connect(0)

    def serve() -> None:
        for _ in range(1200):
            with store.job("request") as job:
                store.put(b"reply", job=job)

    in_parallel(*[serve] * 8)


@pytest.mark.soak
def test_a_node_that_was_cut_off_for_long_brings_no_ended_job_back(machines):
    names = ["10.99.0.1:7000", "10.99.0.1:7001", "10.99.0.1:7002", "10.99.0.2:7000"]
    options = [machines.join, "--timeout=1s", "--orphan-time=10s", "--full-timeout=2s"]
    driver, reader, _, far = (
        machines.start(index // 3, f"--listen={name}", *options) for index, name in enumerate(names)
    )
    wait_until(lambda: len(driver.nodes()) == 4, "all have joined")
    job = driver.job("cohort", detached=True)
    [ref] = driver.scatter([b"GATTACA"], [far.node], job=job)
    time.sleep(1)
    machines.ip(1, "link set eth0 down")
    time.sleep(4)  # Its connections have been given up by then, so none delivers the news later.
    driver.end_job(job)
    time.sleep(35)
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: len(reader.nodes()) == 4, "it is back")
    time.sleep(4)
    assert not reader.jobs()
    with contextlib.suppress(plasmid.ObjectFreed):
        assert reader.get(ref) != b"GATTACA"


def test_a_drain_ends_behind_one_cut_link(start_testbed):
    testbed = start_testbed(5)
    leaver = testbed.connect(0)
    wait_until(lambda: len(leaver.nodes()) == 5, "all have joined")
    testbed.separate(0, [1])
    leaver.free(leaver.put(b"GATTACA", job=leaver.job("cohort", copies=1, detached=True)))
    leaver.drain(force=True)


def test_a_stewards_own_free_reaches_holders_beyond_cut_links(start_testbed):
    testbed = start_testbed(9)
    driver, *holders = map(testbed.connect, range(5))
    wait_until(lambda: len(driver.nodes()) == 9, "all have joined")
    job = driver.job("cohort", copies=1)
    for index, holder in enumerate(holders, 1):
        [ref] = driver.scatter([b"GATTACA"], [holder.node], job=job)
        heal = testbed.separate(0, [index])
        driver.free(ref)
        wait_until(lambda at=holder, ref=ref: not at.contains(ref), "its holder has heard")
        heal()


def test_a_free_reaches_a_holder_that_only_one_member_reaches(start_testbed):
    testbed = start_testbed(6)
    driver, holder = testbed.connect(0), testbed.connect(5)
    job = driver.job("cohort", copies=1)
    for bridge in range(1, 5):
        testbed.wait_until_in_touch()
        [ref] = driver.scatter([b"GATTACA"], [holder.node], job=job)
        heal = testbed.separate(5, set(range(5)) - {bridge})
        driver.free(ref)
        wait_until(lambda ref=ref: not holder.contains(ref), "its holder has heard")
        heal()


def test_a_free_reaches_a_holder_that_returns_with_its_link_to_the_steward_cut(start_testbed):
    testbed = start_testbed(6)
    driver = testbed.connect(0)
    job = driver.job("cohort", copies=1)
    for index in range(1, 5):
        testbed.wait_until_in_touch()
        holder = testbed.connect(index)
        [ref] = driver.scatter([b"GATTACA"], [holder.node], job=job)
        heal = testbed.separate(index, [0])
        with frozen(testbed.nodes[index]):
            wait_until(lambda at=holder: at.node not in driver.nodes(), "it is down")
            driver.free(ref)
        wait_until(lambda at=holder, ref=ref: not at.contains(ref), "its holder has heard")
        heal()


def test_a_thawed_node_opens_no_dataset_that_was_freed(start_testbed, scratch, background):
    testbed = start_testbed(4, timeout=2 * TIMEOUT)
    driver, holder = testbed.connect(0), testbed.connect(3)
    wait_until(lambda: len(driver.nodes()) == 4, "all have joined")
    (path := scratch / "calls").write_bytes(b"GATTACA")
    name = datasets.put(holder, path, copies=1)
    thaw = testbed.strike(3, "frozen")
    wait_until(lambda: len(driver.nodes()) == 3, "it is down")
    datasets.free(driver, name)
    opening = background(datasets.open, holder, name)
    time.sleep(TIMEOUT / 10)  # So that the call is the first thing that the node finds.
    thaw()
    assert isinstance(opening.exception(), plasmid.ObjectFreed)


@pytest.mark.parametrize("nodes", [2, 3])
def test_behind_a_firewall_a_free_or_an_end_holds_everywhere_or_raises(machines, nodes):
    names = ["10.99.0.2:7000", "10.99.0.1:7000", "10.99.0.1:7001"][:nodes]
    options = [machines.join, f"--timeout={TIMEOUT}s"]
    far, driver, *_ = (
        machines.start(0 if index else 1, f"--listen={name}", *options)
        for index, name in enumerate(names)
    )
    wait_until(lambda: len(far.nodes()) == len(driver.nodes()) == nodes, "all have joined")
    freed, kept = driver.put_many([b"GATTACA", b"ACGT"], job=(job := driver.job("cohort")))
    rule = "ip saddr 10.99.0.2 ip protocol tcp reject with tcp reset"
    machines.nft(0, "input", rule)
    far.free(freed)
    wait_until(lambda: not driver.contains(freed), "the catalog has told the other side")
    machines.nft(network.CATALOG, "input", rule)
    for call in (lambda: far.free(kept), lambda: far.end_job(job)):
        with pytest.raises(plasmid.NodeUnreachable):
            call()
    assert driver.get(kept) == b"ACGT" and driver.jobs() == [job]
