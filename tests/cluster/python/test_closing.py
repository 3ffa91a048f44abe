"""Connecting and closing while other calls are under way."""

import asyncio
import os
import sys
import threading
from pathlib import Path

import pytest

import plasmid
import plasmid.aio
from support import PATIENCE_SECONDS, frozen, run, wait_until, wait_until_empty, with_own_shm


@pytest.mark.parametrize("closer", ["thread", "signal"])
@pytest.mark.parametrize("call", ["put_many", "scatter", "draft"])
def test_closing_frees_the_objects_of_a_detached_put_under_way(
    start_cluster, start_worker, call, closer
):
    script = """
        import signal, threading
        store, (there, call, closer) = plasmid.connect(sys.argv[1]), sys.argv[2:]
        signal.signal(signal.SIGUSR1, lambda *_: store.close())

        def close_when_told():
            sys.stdin.readline()
            store.close() if closer == "thread" else os.kill(os.getpid(), signal.SIGUSR1)

        threading.Thread(target=close_when_told).start()
        try:
            if call == "put_many":
                store.put_many([b"x"] * 10_000, copies=2, detached=True)
            elif call == "scatter":
                store.scatter([b"x"] * 10_000, [store.node, there] * 5000, detached=True)
            else:
                store.create(1, copies=2, detached=True).seal()
        except plasmid.NodeUnreachable as error:
            assert not any(isinstance(one, plasmid.Ref) for one in error.results or ())
        else:
            sys.exit("it has succeeded")
    """
    cluster = start_cluster(2, timeout="10m")
    here, there = cluster.connect(0), cluster.connect(1)
    with frozen(cluster.nodes[1]):
        worker = start_worker(script, cluster.nodes[0].socket, there.node, call, closer)
        wait_until(lambda: here.stats()["detached_objects"], "some are sealed")
        print(file=worker.stdin, flush=True)
        wait_until(lambda: not here.stats()["detached_objects"], "they are freed")
    assert worker.wait() == 0, worker.stderr.read()
    wait_until_empty(here, there)


def test_a_worker_can_connect_while_its_node_asks_all_owners(cluster, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        print(flush=True)
        while True:
            store.owned_here()
    """
    socket = cluster.nodes[0].socket
    for asker in [start_worker(script, socket) for _ in range(2)]:
        asker.stdout.readline()
    for _ in range(500):
        plasmid.connect(socket).close()


def test_a_dataset_can_be_closed_while_another_thread_reads_its_path(
    cluster, start_worker, tmp_path
):
    script = """
        import contextlib, threading
        from plasmid import datasets
        store = plasmid.connect(sys.argv[1])
        sys.setswitchinterval(1e-5)

        def read(dataset, expected):
            with contextlib.suppress(plasmid.InvalidArgument):
                while os.fspath(dataset) == expected:
                    pass
                print("another path")

        for _ in range(1000):
            dataset = datasets.open(store, sys.argv[2])
            reader = threading.Thread(target=read, args=(dataset, os.fspath(dataset)))
            reader.start()
            dataset.close()
            reader.join()
    """
    (tmp_path / "file").write_bytes(b"x")
    worker = start_worker(script, cluster.nodes[0].socket, tmp_path / "file")
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)


def test_closes_that_race_with_detached_async_puts_leave_only_what_was_returned(cluster, here):
    async def race(store: plasmid.aio.AsyncStore, turns: int) -> list:
        closers, puts = [threading.Thread(target=store.close) for _ in range(2)], []
        for turn in range(40):
            puts.append(asyncio.create_task(store.put(b"A", detached=True)))
            if turn in (turns, turns + 1):
                closers[turn - turns].start()
            await asyncio.sleep(0)
        results = await asyncio.gather(*puts, return_exceptions=True)
        for closer in closers:
            closer.join()
        with pytest.raises(plasmid.NodeUnreachable):
            await store.put(b"A", detached=True)
        return results

    for turns in range(114):
        results = asyncio.run(race(plasmid.aio.AsyncStore(cluster.connect()), turns % 38))
        assert set(map(type, results)) <= {plasmid.Ref, plasmid.NodeUnreachable}
        here.free(result for result in results if isinstance(result, plasmid.Ref))
    wait_until(lambda: here.stats()["detached_objects"] == 0, "nothing else is left")


@pytest.mark.parametrize("handler", ["store.close()", "sys.exit()"])
def test_a_handler_can_end_a_detached_async_put_at_any_line(start_cluster, start_worker, handler):
    """A trace function stands in for the signal."""
    script = f"""
        import asyncio, contextlib, itertools, linecache, plasmid.aio

        def trace(frame, event, _):
            global lines_left
            if not frame.f_code.co_filename.endswith(("plasmid/aio.py", "plasmid/waiting.py")):
                return None
            # No signal is handled between the end of a `with` block and the release of its lock.
            is_at_with = "with " in linecache.getline(frame.f_code.co_filename, frame.f_lineno)
            if not is_at_with and (lines_left := lines_left - 1) == 0:
                {handler}
            return trace

        async def put():
            sys.settrace(trace)
            try:
                await plasmid.aio.AsyncStore(store).put(b"A", detached=True)
            finally:
                sys.settrace(None)

        for line in itertools.count(1):
            lines_left = line
            ended = contextlib.suppress(plasmid.NodeUnreachable, SystemExit)
            with plasmid.connect(sys.argv[1]) as store, ended:
                asyncio.run(put())
            if lines_left > 0:
                break
        print(line > 50)
    """
    worker = start_worker(script, start_cluster(1, timeout="10m").nodes[0].socket)
    assert (worker.communicate(timeout=PATIENCE_SECONDS)[0], worker.returncode) == ("True\n", 0)


def test_a_sweep_removes_a_directory_that_a_node_was_making():
    script = """
        mkdir -m 700 /dev/shm/.plasmid-abc123 /dev/shm/.plasmid-other /dev/shm/.plasmid-inuse1
        touch /dev/shm/.plasmid-inuse1/file
        "$0" -c 'import plasmid; plasmid._native.sweep_datasets()' && ls -A /dev/shm
    """
    swept = run(*with_own_shm("1M"), "sh", "-c", script, sys.executable)
    assert swept.stdout.split() == [".plasmid-inuse1", ".plasmid-other"], swept.stderr


def held() -> tuple[int, int]:
    return len(os.listdir("/proc/self/fd")), len(os.listdir("/proc/self/task"))


IMPORT_PATH = [str(folder) for folder in Path(__file__).parents[:2]]
USES = {
    "view": lambda store, ref: store.get(ref),
    "stream": lambda store, ref: store.stream([ref]),
    "draft": lambda store, _: store.create(8).buffer,
    "push": lambda store, ref: store.push(ref, store.nodes()[1]),
    "detached": lambda store, _: store.put(b"x", detached=True),
    "freed": lambda store, _: store.free(store.put(b"x", copies=2)),
}


@pytest.mark.parametrize("use", USES)
def test_a_dropped_connection_that_owns_nothing_is_closed_with_its_last_handle(
    cluster, here, start_worker, use
):
    script = f"""
        sys.path[:0] = {IMPORT_PATH!r}
        from test_closing import USES, held, wait_until
        before, ref = held(), plasmid.Ref.parse(sys.argv[2])
        for _ in range(20):
            handle = USES[sys.argv[3]](plasmid.connect(sys.argv[1]), ref)
            if sys.argv[3] in ("view", "stream"):
                assert (handle if sys.argv[3] == "view" else next(handle)[1]) == b"GATTACA"
            if sys.argv[3] == "push":
                handle.wait()
        del handle
        wait_until(lambda: held() == before, "the connections are closed")
    """
    worker = start_worker(script, cluster.nodes[0].socket, here.put(b"GATTACA"), use)
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)


@pytest.mark.parametrize("end", ["free", "kill"])
def test_a_dropped_connection_lasts_for_as_long_as_its_objects(cluster, there, start_worker, end):
    script = f"""
        sys.path[:0] = {IMPORT_PATH!r}
        from test_closing import held, wait_until
        before = held()
        print(*plasmid.connect(sys.argv[1]).put_many([b"GAT", b"TACA"]))
        wait_until(lambda: held() == before, "the connection is closed")
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    first, second = map(plasmid.Ref.parse, worker.stdout.readline().split())
    there.free(first)
    assert there.get(second) == b"TACA"
    there.free(second) if end == "free" else cluster.nodes[0].kill()
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)
