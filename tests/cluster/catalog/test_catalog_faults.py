"""The catalog fails while clients use it. They check each answer against what was confirmed."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

import plasmid
from catalog_load import Load
from catalogs import Catalog
from plasmid_bench import network
from support import (
    IS_SANITIZED,
    MIB,
    PROGRAM,
    build_preload,
    random_bytes,
    run,
    wait_until,
    with_own_shm,
)
from watching import running


@pytest.fixture
def cleanup(scratch):
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def catalog(scratch, cleanup):
    return Catalog(scratch, cleanup, "--timeout=2s")


def start_load(catalog, cleanup) -> Load:
    load = Load(catalog.start_nodes(3), cleanup)
    load.wait_for_answers()
    return load


def finish(load: Load):
    load.finish()
    assert all("catalog" in error for error in load.errors), set(load.errors)


def test_quick_restarts_fail_no_call(scratch, cleanup):
    catalog = Catalog(scratch, cleanup).init().start()
    load = start_load(catalog, cleanup)
    for _ in range(8):
        catalog.kill()
        catalog.start()
        load.wait_for_answers()
    load.finish()
    assert not load.errors


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_a_long_outage_fails_calls_and_loses_nothing(start_testbed, cleanup, fault):
    testbed = start_testbed(3, timeout=2)
    load = Load(testbed.nodes, cleanup)
    heals = []
    begin, end = {
        "kill": (testbed.catalog.kill, testbed.catalog.restart),
        "pause": (testbed.catalog.freeze, testbed.catalog.thaw),
        "cut": (
            lambda: heals.extend(testbed.separate(i, [network.CATALOG]) for i in range(3)),
            lambda: [heals.pop()() for _ in range(3)],
        ),
    }[fault]
    for _ in range(3):
        load.wait_for_answers()
        begin()
        load.wait_for_errors()
        end()
    finish(load)


def test_a_full_disk_confirms_nothing_until_there_is_room(catalog, cleanup):
    with_own_shm("1m")  # It skips the test where there are no mount namespaces.
    catalog.dir.mkdir()
    script = f"mount -t tmpfs -o size=16m x {catalog.dir} && echo && exec cat"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    holder = cleanup.enter_context(running("unshare", "-rm", "sh", "-c", script, **pipes))
    holder.stdout.readline()
    enter = ["nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"]
    catalog.program[:0] = enter
    nodes = catalog.init().start(*enter).start_nodes(3)
    filler = Path(f"/proc/{holder.pid}/root{catalog.dir}/filler")
    room = os.statvfs(filler.parent)
    filler.write_bytes(bytes(room.f_bavail * room.f_bsize - MIB))
    load = Load(nodes, cleanup)
    load.wait_for_errors()
    assert "disk is full" in catalog.log.read_text()
    assert catalog.get("/health")[0] == 503
    catalog.kill()
    catalog.start(*enter)
    wait_until(lambda: catalog.has_logged("storage_failed"), "it is stuck again")
    filler.unlink()
    finish(load)
    assert catalog.has_logged("storage_back")


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
@pytest.mark.parametrize("crashes", [False, True])
def test_a_disk_that_cannot_sync_confirms_nothing(catalog, cleanup, scratch, crashes):
    preload, switch = build_preload("failing_sync.cc", scratch), scratch / "fail"
    catalog.command.remove("--no-sync")
    catalog.init().start("env", f"LD_PRELOAD={preload}", f"FAIL_WHILE={switch}")
    load = start_load(catalog, cleanup)
    switch.touch()
    load.wait_for_errors()
    commits = catalog.metric("commits_total")
    load.wait_for_errors()
    assert catalog.metric("commits_total") == commits
    if crashes:
        catalog.kill()
        catalog.start()
    switch.unlink()
    finish(load)


def test_a_directory_that_is_removed_while_in_use_confirms_nothing_more(catalog):
    (node,) = catalog.init().start().start_nodes(1)
    shutil.rmtree(catalog.dir)
    with plasmid.connect(node.socket) as store, pytest.raises(plasmid.NodeUnreachable):
        store.job("unrecorded", detached=True)
    assert "removed or replaced" in catalog.log.read_text()


def test_an_old_directory_is_refused_and_objects_stay_readable(catalog, cleanup, scratch):
    catalog.init().start()
    load = start_load(catalog, cleanup)
    catalog.stop()
    shutil.copytree(catalog.dir, scratch / "backup")
    catalog.start()
    load.wait_for_answers(50)
    here, there = (
        cleanup.enter_context(plasmid.connect(each.socket)) for each in catalog.nodes[:2]
    )
    refs = here.put_many([b"GAT", b"TACA"], job=(job := here.job("late", detached=True)))

    catalog.kill()
    catalog.dir.rename(scratch / "latest")
    (scratch / "backup").rename(catalog.dir)
    catalog.start()
    wait_until(lambda: catalog.has_logged("catalog_old"), "it knows")
    load.wait_for_errors()
    with pytest.raises(plasmid.NodeUnreachable, match="older than"):
        there.refs(job)
    assert [bytes(there.get(ref)) for ref in refs] == [b"GAT", b"TACA"]

    catalog.kill()
    shutil.rmtree(catalog.dir)
    (scratch / "latest").rename(catalog.dir)
    catalog.start()
    finish(load)
    assert set(there.refs(job)) == set(refs)


def test_holders_expose_an_old_directory_though_they_have_never_heard_of_more(
    start_testbed, scratch
):
    testbed = start_testbed(3, timeout=2)
    catalog, (founder, holder, _) = testbed.catalog, map(testbed.connect, range(3))
    catalog.freeze()
    shutil.copytree(catalog.directory, scratch / "backup")
    catalog.thaw()
    heals = [testbed.separate(index, [network.CATALOG]) for index in (1, 2)]
    ref = founder.put(b"GATTACA", job=(job := founder.job("late", copies=3, detached=True)))
    testbed.nodes[0].kill()
    catalog.kill()
    shutil.rmtree(catalog.directory)
    shutil.copytree(scratch / "backup", catalog.directory)
    catalog.restart()
    for heal in heals:
        heal()
    for call in (holder.jobs, lambda: holder.refs(job)):
        with pytest.raises(plasmid.NodeUnreachable, match="catalog"):
            call()
    wait_until(lambda: "event=catalog_old" in catalog.log.read_text(), "it knows")
    assert holder.get(ref) == b"GATTACA"


def test_status_says_that_the_catalog_is_away(start_cluster):
    cluster = start_cluster(2, timeout="1s")
    cluster.catalog.kill()
    store = cluster.connect(0)
    wait_until(lambda: store.overview()["stats"]["catalog_away"] == 2, "both have noticed")
    status = run(PROGRAM, "status", "--socket", cluster.nodes[0].socket)
    assert status.returncode == 1
    assert "Catalog 2 nodes cannot use it" in status.stdout


def test_without_the_catalog_data_still_moves_and_is_kept(start_cluster):
    cluster = start_cluster(4, timeout="4s")
    stores = [cluster.connect(index) for index in range(4)]
    job, data = stores[0].job("kept", detached=True), random_bytes(MIB)
    refs = [stores[0].put(data, job=job)]
    cluster.catalog.kill()

    refs.append(stores[0].put(data, job=job))
    own = stores[1].put(data)
    stores[1].push([own], cluster.names[2])
    assert stores[3].get(own) == data
    stores[1].free([own])
    for call in (stores[1].jobs, lambda: stores[1].job("new"), lambda: stores[1].refs(job)):
        with pytest.raises(plasmid.NodeUnreachable, match=f"catalog at {cluster.catalog.address}"):
            call()

    cluster.nodes[0].kill()
    wait_until(
        lambda: sum(store.stats()["store_primary_bytes"] for store in stores[1:]) >= 4 * MIB,
        "the copies are made again",
    )
    stores[1].drain()
    cluster.nodes[1].kill()
    cluster.nodes[2].kill()
    assert [stores[3].get(ref) for ref in refs] == [data, data]


def test_its_state_does_not_grow_with_jobs_that_have_ended(catalog):
    stores = [plasmid.connect(node.socket) for node in catalog.init().start().start_nodes(3)]

    def run_jobs(count: int):
        for number in range(count):
            with stores[number % 3].job("brief") as job:
                refs = [store.put(b"x", job=job) for store in stores]
                stores[0].free(refs[:1])

    run_jobs(3)
    rows = catalog.metric("rows")
    run_jobs(200)
    assert catalog.metric("rows") == rows


def test_its_requests_do_not_grow_with_objects(scratch, cleanup):
    catalog = Catalog(scratch, cleanup, "--timeout=10m").init().start()
    here, there = (plasmid.connect(node.socket) for node in catalog.start_nodes(2))

    def requests_for(count: int) -> float:
        """Beyond those that time brings: two a second from the writer, and the reader's usage."""
        before, began = catalog.metric("requests_total"), time.monotonic()
        with here.job("many") as job:
            refs = [here.put(b"x", job=job) for _ in range(count)]
            there.get_many(refs + here.scatter([b"y"] * count, [there.node] * count))
            assert len(there.refs(job)) == count
        return catalog.metric("requests_total") - before - 2.5 * (time.monotonic() - began)

    assert requests_for(10_000) < requests_for(10) + 20


@pytest.mark.xfail(reason="journal/bugs/catalog-old-copy-lists-too-little.md")
def test_an_old_copy_that_nobody_can_expose_gives_no_short_list(start_cluster, scratch):
    cluster = start_cluster(1, timeout=2)
    catalog, store = cluster.catalog, cluster.connect(0)
    job = store.job("cohort", detached=True)
    catalog.kill()
    shutil.copytree(catalog.directory, scratch / "backup")
    catalog.restart()
    store.put(b"GATTACA", job=job, key="late")
    cluster.nodes[0].kill()
    catalog.kill()
    shutil.rmtree(catalog.directory)
    shutil.copytree(scratch / "backup", catalog.directory)
    catalog.restart()
    cluster.nodes[0].restart()
    with contextlib.suppress(plasmid.NodeUnreachable):
        assert "late" in store.keys(job)
