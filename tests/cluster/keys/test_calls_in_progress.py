"""A call of several steps shows and confirms only what it keeps, whichever step a fault meets."""

import contextlib
import itertools
import os
import signal

import pytest

import plasmid
from faults import TIMEOUT
from listings import found_by, when_whole
from support import KIB, build_preload, pattern, wait_until


@pytest.mark.parametrize("fault", ["kill", "restart"])
@pytest.mark.parametrize("has_keys", [False, True])
def test_a_scatter_of_one_copy_confirms_and_lists_nothing_that_a_home_has_lost(
    start_testbed, background, fault, has_keys
):
    testbed = start_testbed(3, timeout=2 * TIMEOUT)
    store, doomed = testbed.connect(0), testbed.connect(1)
    job = store.job("cohort", copies=1)
    buffers = [pattern(number, 100 * KIB) for number in range(200)]
    homes = [doomed.node] + [testbed.nodes[2].name] * 199
    keys = [str(number) for number in range(200)] if has_keys else None
    testbed.wires[0][2].bytes_a_second = 100 * KIB
    call = background(testbed.connect(0).scatter, buffers, homes, job=job, keys=keys)
    wait_until(
        lambda: store.jobs()[0].objects and doomed.stats()["store_primary_bytes"], "one is saved"
    )
    listed = store.refs(job)
    getattr(testbed.nodes[1], fault)()
    wait_until(lambda: call.done() or store.jobs()[0].lost, "it is noticed")
    if call.done():
        pytest.skip("the scatter passed over its slow home, and was over too soon")
    testbed.speed_up(0)
    assert store.get_many(call.result()) == buffers
    assert set(listed) <= set(call.result())
    wait_until(lambda: set(when_whole(store.refs, job)) == set(call.result()), "all are listed")


def test_a_scatter_of_one_copy_keeps_what_a_home_has_handed_on(start_testbed, background):
    testbed = start_testbed(4, timeout=2 * TIMEOUT)
    store, leaver = testbed.connect(0), testbed.connect(1)
    job = store.job("cohort", copies=1)
    buffers = [pattern(number, 100 * KIB) for number in range(200)]
    homes = [leaver.node] + [testbed.nodes[2].name] * 199
    testbed.wires[0][2].bytes_a_second = 100 * KIB
    call = background(testbed.connect(0).scatter, buffers, homes, job=job)
    wait_until(lambda: leaver.stats()["store_primary_bytes"], "one is saved")
    leaver.close()
    testbed.nodes[1].process.terminate()
    assert testbed.nodes[1].process.wait() == 0
    wait_until(lambda: homes[0] not in store.nodes(), "it has left")
    testbed.speed_up(0)
    assert store.get_many(call.result()) == buffers
    assert call.result()[0].home == homes[0]


def test_a_list_has_what_keys_name_and_no_loser(here, there, background):
    job = here.job("cohort")
    buffers = [pattern(number, KIB) for number in range(50)]

    def run_twice() -> None:
        for task, _ in itertools.product(range(100), range(2)):
            there.put_many(buffers, job=job, keys=[f"{task}/{number}" for number in range(50)])

    tasks, seen = background(run_twice), set()
    while not tasks.done():
        named = set(here.keys(job).values())
        seen |= (listed := set(here.refs(job)))
        assert named <= listed
    tasks.result()
    assert seen <= set(here.keys(job).values()) == set(here.refs(job))


PUT = "print(*store.put_many([mine] * 3, job=job, keys=['a', 'b', 'c']))"
WRITE = "print(store.write_shuffle(store.shuffle(job, 's', 1, 3), 0, enumerate([mine] * 3)))"


@pytest.fixture
def at_every_step(start_cluster, start_worker, scratch, monkeypatch):
    """Makes `call` on node 0, and stops it before each of its messages in turn. It then suffers
    `fault`, and goes on after `rival`. Yields a store, the job, and what both calls have given."""

    def at_every_step(call: str, fault: str, rival):
        cluster = start_cluster(3, timeout=5 * TIMEOUT)
        store = cluster.connect(1)
        preload = str(build_preload("stop_at_send.cc", scratch))
        script = f"""
            try:
                store, mine = plasmid.connect(sys.argv[1]), b"first" * 100_000
                (job,) = store.jobs()
                {call}
            except (plasmid.NodeUnreachable, plasmid.ObjectLost, plasmid.KeyExists):
                pass
            os._exit(0)
        """
        for step in itertools.count(0, 2):
            job = store.job(f"step {step}", copies=2, detached=True)
            with monkeypatch.context() as patch:
                patch.setenv("LD_PRELOAD", preload)
                patch.setenv("STOP_AT_STEP", str(step))
                patch.setenv("STOPPED", str(scratch / str(step)))
                worker = start_worker(script, cluster.nodes[0].socket)
            flags = os.WSTOPPED | os.WEXITED | os.WNOWAIT
            if os.waitid(os.P_PID, worker.pid, flags).si_code != os.CLD_STOPPED:
                assert worker.wait() == 0 and step >= 10, worker.stderr.read()
                return
            if fault == "kill":
                worker.kill()
            if fault == "restart":
                cluster.nodes[0].restart()
                wait_until(lambda: len(cluster.connect(0).nodes()) == 3, "it is back")
            second = rival(store, job)
            worker.send_signal(signal.SIGCONT)
            said, errors = worker.communicate()
            assert worker.returncode in (0, -signal.SIGKILL), errors
            yield store, job, said.split(), second
            store.end_job(job)

    return at_every_step


every_fault = pytest.mark.parametrize("fault", ["stall", "kill", "restart"])
every_rival = pytest.mark.parametrize("word", [b"first", b"other"])


@every_fault
@every_rival
def test_two_puts_of_keys_leave_one_result_whichever_step_fails(at_every_step, fault, word):
    def rival(store, job) -> list:
        with contextlib.suppress(plasmid.KeyExists):
            return store.put_many([word * 100_000] * 3, job=job, keys=[*"abc"])
        return []

    for store, job, first, second in at_every_step(PUT, fault, rival):
        named = list(store.keys(job).values())
        assert len(named) == 3 and (second or word != b"first")
        for refs, data in ([*map(plasmid.Ref.parse, first)], b"first"), (second, word):
            assert not refs or (refs == named and store.get_many(refs) == [data * 100_000] * 3)
        if fault != "restart":
            wait_until(lambda s=store, j=job, n=named: set(s.refs(j)) == set(n), "no more is left")


@every_fault
@every_rival
def test_two_writes_of_a_shuffle_leave_one_result_whichever_step_fails(at_every_step, fault, word):
    def rival(store, job) -> bool:
        pieces = [(partition, word * 100_000) for partition in range(3)]
        return store.write_shuffle(store.shuffle(job, "s", 1, 3), 0, pieces)

    for store, job, first, second in at_every_step(WRITE, fault, rival):
        assert first != [str(second)]
        shuffle = store.shuffle(job, "s", 1, 3)
        for partition in range(3):
            read = list(store.read_shuffle(shuffle, partition))
            assert read == [(0, (word if second else b"first") * 100_000)]


@pytest.mark.xfail(reason="journal/bugs/jobs-put-whose-node-dies-stays-listed.md")
def test_a_put_whose_node_dies_leaves_nothing_in_refs(start_testbed, background):
    testbed = start_testbed(2)
    store = testbed.connect(1)
    job = store.job("cohort", copies=2)
    testbed.slow_down(0)
    buffers = [pattern(number, 100 * KIB) for number in range(200)]
    call = background(testbed.connect(0).put_many, buffers, job=job)
    wait_until(lambda: store.stats()["store_primary_bytes"] > 2048 * KIB, "second copies arrive")
    testbed.nodes[0].restart()
    assert isinstance(call.exception(), plasmid.NodeUnreachable)
    assert found_by(store.refs, job) == []
