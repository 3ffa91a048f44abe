"""Keys, on a cluster with no faults."""

import asyncio
import pickle
import signal

import pytest

import plasmid
from support import KIB, MIB, in_parallel, pattern, wait_until, wait_until_empty


@pytest.fixture
def job(here):
    return here.job("cohort", detached=True)


def test_every_kind_of_put_takes_a_key(here, there, job):
    made = {"put": here.put(b"A", job=job, key="put")}
    made["joined"] = here.put_joined([b"C", b"G"], job=job, key="joined")
    made["value"] = here.put_value({"reads": 7}, job=job, key="value")
    with here.create(3, job=job, key="draft") as draft:
        draft.buffer[:] = b"TTA"
        assert "draft" not in there.keys(job)
    made["draft"] = draft.ref
    made["a"], made["b"] = here.put_many([b"1", b""], job=job, keys=["a", "b"])
    made["c"], made["d"] = here.scatter([b"3", b"4"], here.nodes()[1:], job=job, keys=iter("cd"))
    assert list(there.keys(job).items()) == sorted(made.items())
    for key, ref in made.items():
        assert str(there.lookup(job, key)) == str(ref)
    assert there.get(there.lookup(job, "draft", timeout=0)) == b"TTA"
    assert sorted(ref.id for ref in there.refs(job)) == sorted(ref.id for ref in made.values())


def test_keys_are_listed_by_prefix_in_the_order_of_text(here, job):
    keys = ["s7", "s7/", "s7/é", "s7/z", "s7/\U0001f9ec", "s7/\uffff", "s70", "s7/a\nb", "x" * 1024]
    here.put_many([b""] * len(keys), job=job, keys=keys)
    here.put(b"", job=here.job("another"), key="s7/other")
    for prefix in ("", "s7", "s7/", "s7/é", "t", "x" * 1024):
        assert list(here.keys(job, prefix)) == sorted(k for k in keys if k.startswith(prefix))


def test_a_lookup_waits_for_its_key(here, there, job, background):
    for timeout in (0, 0.05):
        with pytest.raises(plasmid.Timeout, match="s7/chr1"):
            there.lookup(job, "s7/chr1", timeout)
    waiting = background(there.lookup, job, "s7/chr1")
    here.put_many([b"", b""], job=job, keys=["s7/chr", "s7/chr10"])
    assert not waiting.done()
    assert here.put(b"GATTACA", job=job, key="s7/chr1") == waiting.result()


def test_the_end_of_a_job_ends_its_keys_and_its_lookups(here, there, job, background):
    here.put(b"GATTACA", job=job, key="kept")
    waiting = background(there.lookup, job, "never")
    here.end_job(job)
    for call in (waiting.result, lambda: there.keys(job), lambda: there.lookup(job, "kept", 0)):
        with pytest.raises(plasmid.JobEnded):
            call()


@pytest.mark.parametrize("size", [0, KIB, 3 * MIB])
def test_the_same_bytes_give_the_same_ref_and_others_raise(cluster, here, there, job, size):
    data = pattern(1, size)
    first = here.put(data, job=job, key="k")
    assert str(there.put(data, job=job, key="k")) == str(first)
    assert here.put(data, job=job, key="k") == first
    with pytest.raises(plasmid.KeyExists, match=first.id) as raised:
        there.put(data + b"!", job=job, key="k")
    assert raised.value.ref == pickle.loads(pickle.dumps(raised.value)).ref == first
    assert here.refs(job) == [first]
    assert there.get(first) == data
    here.free(first)
    assert here.keys(job) == {}
    wait_until_empty(here, there, cluster.connect(2))
    assert there.put(b"other", job=job, key="k") == here.lookup(job, "k", 0) != first


def test_a_call_with_a_clash_keeps_its_other_keys(here, there, job):
    first = here.put(b"A", job=job, key="taken")
    with pytest.raises(plasmid.KeyExists) as raised:
        there.put_many([b"1", b"2", b"1", b"3"], job=job, keys=["new", "taken", "new", "new"])
    new, taken, again, other = raised.value.results
    assert raised.value.ref == taken.ref == first
    assert new == again == other.ref
    assert here.keys(job) == {"new": new, "taken": first}
    assert set(here.refs(job)) == {first, new}


def test_one_of_many_racing_puts_wins_each_key(cluster, job):
    keys = [f"part/{index}" for index in range(200)]

    def attempt(index: int) -> list[plasmid.Ref]:
        store, refs = cluster.connect(index % 3), []
        for key in keys:
            try:
                refs.append(store.put(f"{key} by {index % 2}".encode(), job=job, key=key))
            except plasmid.KeyExists as error:
                refs.append(error.ref)
        return refs

    first, *others = in_parallel(*(lambda index=index: attempt(index) for index in range(6)))
    assert all(refs == first for refs in others)
    assert set(cluster.connect(0).refs(job)) == set(first)


def test_a_repeated_scatter_may_be_larger_than_its_nodes_store(start_cluster):
    cluster = start_cluster(3, store="16MiB")
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    buffers = [pattern(index, 256 * KIB) for index in range(48)]
    arguments = buffers, [node.name for node in cluster.nodes[1:]] * 24
    keys = [str(index) for index in range(48)]
    refs = store.scatter(*arguments, job=job, keys=keys)
    assert store.scatter(*arguments, job=job, keys=keys) == refs
    assert set(store.refs(job)) == set(refs)


@pytest.mark.parametrize(
    ("count", "size", "quota"), [(1, 11 * MIB, None), (44, 256 * KIB, None), (2, 500, 1024)]
)
@pytest.mark.parametrize("nodes", [1, 2])
def test_a_repeated_put_needs_no_room_for_a_second_object(start_cluster, nodes, count, size, quota):
    store = start_cluster(nodes, store="16MiB", full_timeout="10m").connect(0)
    job = store.job("cohort", quota=quota)
    buffers, keys = [pattern(index, size) for index in range(count)], list(map(str, range(count)))
    refs = store.put_many(buffers, job=job, keys=keys)
    assert store.put_many(buffers, job=job, keys=keys) == refs
    for other in (pattern(99, size), buffers[0] + b"!"):
        with pytest.raises(plasmid.KeyExists) as raised:
            store.put_many([other, *buffers[1:]], job=job, keys=keys)
        assert [raised.value.ref, *raised.value.results[1:]] == refs
    assert set(store.refs(job)) == set(refs)
    wait_until(lambda: store.stats()["objects"] == count, "nothing else is left")


@pytest.mark.parametrize(
    ("key", "error", "words"),
    [
        ("", plasmid.InvalidArgument, "empty"),
        ("é" * 513, plasmid.InvalidArgument, "1024 bytes"),
        ("a\0b", plasmid.InvalidArgument, "NUL"),
        ("\ud800", plasmid.InvalidArgument, "UTF-8"),
        (b"bytes", TypeError, "str"),
        (7, TypeError, "str"),
    ],
)
def test_a_bad_key_is_refused_before_anything_is_saved(cluster, here, job, key, error, words):
    cluster.catalog.freeze()
    for call in (
        lambda: here.put(b"A", job=job, key=key),
        lambda: here.create(1, job=job, key=key),
        lambda: here.put_many([b"A", b"C"], job=job, keys=["good", key]),
        lambda: here.lookup(job, key),
    ):
        with pytest.raises(error, match=words):
            call()
    cluster.catalog.thaw()
    assert here.refs(job) == []


def test_keys_need_a_job_and_one_for_each_buffer(here, job):
    for detached in (False, True):
        with pytest.raises(plasmid.InvalidArgument, match="needs a job"):
            here.put(b"A", key="k", detached=detached)
    for keys in ([], ["a"], ["a", "b", "c"]):
        with pytest.raises(plasmid.InvalidArgument, match="one key"):
            here.put_many([b"A", b"C"], job=job, keys=keys)
    with pytest.raises(TypeError, match="list"):
        here.put_many([b"A", b"C"], job=job, keys="ab")
    assert here.put_many([], job=job, keys=[]) == here.refs(job) == []


def test_long_keys_take_several_requests_and_pages(here, there, job):
    keys = [f"{index:05}".ljust(1024, "x") for index in range(10_000)]
    refs = here.put_many([b""] * len(keys), job=job, keys=keys)
    assert list(there.keys(job).items()) == list(zip(keys, refs, strict=True))
    there.free(refs[:9000])
    assert list(here.keys(job)) == keys[9000:]


def test_asyncio_has_the_same_calls(cluster, job):
    async def main():
        async with await plasmid.aio.connect(cluster.nodes[1].socket) as store:
            for timeout in (0, 0.01):
                with pytest.raises(plasmid.Timeout):
                    await store.lookup(job, "a", timeout)
            waiting = asyncio.gather(*(store.lookup(job, key) for key in "abcd"))
            refs = [await store.put_value(1, job=job, key="a")]
            refs += await store.put_many([b"1"], job=job, keys=["b"])
            refs += await store.scatter([b"2"], store.nodes()[:1], job=job, keys=["c"])
            async with store.create(1, job=job, key="d") as draft:
                pass
            assert await waiting == [*refs, draft.ref] == list((await store.keys(job)).values())
            assert await store.put(b"1", job=job, key="b") == await store.lookup(job, "b", 0)
            with pytest.raises(plasmid.KeyExists) as raised:
                await store.put(b"other", job=job, key="b")
            assert raised.value.ref == refs[1]

    asyncio.run(main())


def test_a_cancelled_put_frees_nothing_that_a_key_names(cluster, here, job):
    async def main():
        async with await plasmid.aio.connect(cluster.nodes[1].socket) as store:
            put = asyncio.create_task(store.put(b"GATTACA", job=job, key="k"))
            await asyncio.sleep(0)
            ref = here.lookup(job, "k")  # It holds the loop, so the task never sees its result.
            put.cancel()
            with pytest.raises(asyncio.CancelledError):
                await put
        return ref

    ref = asyncio.run(main())
    assert here.refs(job) == [ref] == [here.lookup(job, "k", 0)]
    assert here.get(ref) == b"GATTACA"


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_writer_that_goes_after_its_request_leaves_just_what_the_keys_name(
    cluster, here, there, job, start_worker, ending
):
    first = here.put(b"first", job=job, key="taken")
    here.refs(job)
    script = """
        store = plasmid.connect(sys.argv[1])
        (job,) = store.jobs()
        print(), input()
        store.put_many([b"second", b"GATTACA"], job=job, keys=["taken", "new"])
    """
    writer = start_worker(script, cluster.nodes[0].socket)
    writer.stdout.readline()
    cluster.catalog.freeze()
    print(file=writer.stdin, flush=True)
    wait_until(lambda: "'keys'" in str(here.overview(here.node)), "the request is sent")
    writer.send_signal(ending)
    writer.wait()
    cluster.catalog.thaw()
    new = there.lookup(job, "new")
    wait_until(lambda: set(there.refs(job)) == {first, new}, "the loser is freed")
    assert there.get_many([first, new]) == [b"first", b"GATTACA"]
