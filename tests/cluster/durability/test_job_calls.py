"""The calls and the command for jobs, as their users see them."""

import asyncio
import json
import pickle

import pytest

import plasmid
import plasmid.aio
from listings import wait_for_counts
from support import wait_until, wait_until_empty


def test_every_kind_of_put_into_a_job_outlives_its_worker_and_its_scope(cluster, here, there):
    job = here.job("cohort-7")
    with cluster.connect(2) as task, task.scope():
        theirs = pickle.loads(pickle.dumps(job))
        with task.create(1, job=theirs) as draft:
            draft.buffer[:] = b"0"
        refs = [
            draft.ref,
            task.put(b"1", job=theirs),
            *task.put_many([b"2", b"3"], job=theirs),
            *task.scatter([b"4", b"5", b"6"], cluster.names, job=theirs),
            task.put_joined([b"7", b""], job=theirs),
            task.adopt(task.put(b"8"), job=theirs),
        ]
        value = task.put_value({"nine": 9}, job=theirs)
        assert all(len(task.locations(ref)) >= 2 for ref in [*refs, value])
    assert b"".join(there.get_many(refs)) == b"012345678"
    assert there.get_value(value) == {"nine": 9}
    assert sorted(there.refs(job)) == sorted([*refs, value])
    wait_for_counts(there, job, objects=10, bytes=9 + value.size)
    (listed,) = there.jobs()
    assert listed == job
    assert (listed.label, listed.copies, listed.quota) == ("cohort-7", 2, None)
    assert (listed.objects, listed.bytes) == (10, 9 + value.size)


def test_leaving_a_job_frees_its_objects_and_refuses_later_puts(here, there):
    with here.job("brief") as job:
        ref = there.put(b"GATTACA", job=job)
    for store in (here, there):
        with pytest.raises(plasmid.ObjectFreed):
            store.get(ref)
        with pytest.raises(plasmid.JobEnded):
            store.put(b"late", job=job)
        with pytest.raises(plasmid.JobEnded):
            store.create(4, job=job)
        assert store.jobs() == []
        store.end_job(job)
    wait_until_empty(here, there)


def test_a_job_ends_with_its_connection_unless_it_is_detached(cluster, there):
    with cluster.connect(0) as driver:
        attached, detached = driver.job("same"), driver.job("same", detached=True)
        kept = driver.put(b"kept", job=detached)
        assert attached != detached
    wait_until(lambda: there.jobs() == [detached], "the driver's job has ended")
    assert there.get(kept) == b"kept"


def test_collecting_a_store_does_not_end_its_job(cluster, there):
    job = pickle.loads(pickle.dumps(cluster.connect(0).job("unreferenced")))
    for _ in range(100):
        there.put(b"still open", job=job)
    assert [listed.objects for listed in there.jobs()] == [100]


def test_refs_lists_more_than_fits_in_one_message_and_leaves_out_the_freed(here, there):
    job = here.job("many", copies=1)
    refs = here.put_many([b"a"] * 70_000, job=job) + there.put_many([b"b"] * 5000, job=job)
    there.free(refs[::3])
    assert sorted(there.refs(job)) == sorted(refs[1::3] + refs[2::3])


def test_a_lone_node_makes_one_copy_and_a_quota_names_the_label(start_cluster):
    store = start_cluster(1).connect(0)
    job = store.job("hg38 <b>", quota="1MiB")
    assert (job.copies, job.quota) == (1, 1 << 20)
    store.put(bytes(700_000), job=job)
    with pytest.raises(plasmid.StoreFull, match='job "hg38 <b>"'):
        store.put(bytes(700_000), job=job)
    store.put(bytes(700_000))


def test_a_full_store_and_the_overview_name_a_job_once(start_cluster):
    cluster = start_cluster(2, store="8MiB", full_timeout="100ms")
    here, there = cluster.connect(0), cluster.connect(1)
    job = here.job("hog", copies=1)
    for store in (here, there):
        store.scatter([bytes(1 << 20)] * 3, [here.node] * 3, job=job)
    with pytest.raises(plasmid.StoreFull, match=r'6(\.\d+)? MiB of job "hog"'):
        here.put(bytes(4 << 20))
    (owner,) = here.overview()["owners"]
    assert (owner["process"], owner["objects"]) == ('job "hog"', 6)


@pytest.mark.parametrize(
    "options",
    [{"copies": 0}, {"copies": 4}, {"copies": -1}, {"quota": 0}, {"quota": "much"}, {"quota": 0.5}],
)
def test_a_job_with_bad_options_is_refused(here, options):
    with pytest.raises(plasmid.InvalidArgument):
        here.job("bad", **options)
    assert here.jobs() == []


def test_bad_labels_and_jobs_are_refused(here):
    for label in ("x" * 129, "a\0b"):
        with pytest.raises(plasmid.InvalidArgument, match="label"):
            here.job(label)
    with pytest.raises(TypeError, match=r"expected a plasmid\.Job"):
        here.put(b"", job="cohort-7")
    with pytest.raises(plasmid.InvalidArgument, match="make the job detached"):
        here.put(b"", job=here.job("é" * 64), detached=True)


def test_asyncio_has_the_same_calls(cluster, there):
    async def main():
        async with await plasmid.aio.connect(cluster.nodes[0].socket) as store:
            kept = await store.job("kept", detached=True)
            async with store.job("brief") as job:
                async with store.scope():
                    ref = await store.put(b"GATTACA", job=job)
                    twin = await store.adopt(ref, job=kept)
                assert await store.refs(job) == [ref]
                assert await store.jobs() == [job, kept]
            assert await store.jobs() == [kept]
            assert there.get(twin) == b"GATTACA"
            await store.end_job(kept)

    asyncio.run(main())
    assert there.jobs() == []


def test_the_command_lists_jobs_and_ends_one_by_id_or_unique_label(cluster, here, command):
    def jobs(*arguments):
        return command("jobs", "--socket", cluster.nodes[1].socket, *arguments)

    first, second, odd = here.job("twin"), here.job("twin"), here.job("\x1b[2J")
    here.put(b"GATTACA", job=odd)
    assert "\x1b" not in jobs().stdout
    assert first.id in jobs().stdout
    listed = json.loads(jobs("--json").stdout)
    assert [(job["label"], job["bytes"]) for job in listed] == [(odd.label, 7), *[("twin", 0)] * 2]
    for name, complaint in (("twin", second.id), ("none", "no job has")):
        refused = jobs("--end", name)
        assert refused.returncode == 1
        assert complaint in refused.stderr
    assert jobs("--end", first.id).returncode == 0
    assert jobs("--end", "twin").returncode == 0
    assert here.jobs() == [odd]
