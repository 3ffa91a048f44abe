"""The client neither crashes nor hangs its process: under the process's limits, or at its exit."""

from pathlib import Path

import pytest

from support import PATIENCE_SECONDS, ROOT, run

MOST_MAPPINGS = int(Path("/proc/sys/vm/max_map_count").read_text())
fills_mappings = pytest.mark.skipif(MOST_MAPPINGS > 70_000, reason="it would take too long")


def assert_ends_well(worker) -> None:
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)


def test_drafts_take_nothing_of_a_limit_on_private_memory(start_cluster, start_worker):
    script = """
        import resource
        from pathlib import Path
        store = plasmid.connect(sys.argv[1])
        used = int(Path("/proc/self/status").read_text().split("VmData:")[1].split()[0]) << 10
        resource.setrlimit(resource.RLIMIT_DATA, (used + (16 << 20),) * 2)
        kept = []
        for size in [40 << 20] * 2 + [1 << 20] * 30:
            with store.create(size) as draft:
                kept.append(draft.buffer)
            kept[-1][-1] = 1
            store.free(draft.ref)
            if size > 1 << 20:
                bytearray(8 << 20)
    """
    assert_ends_well(start_worker(script, start_cluster(1).nodes[0].socket))


def test_drafts_with_an_empty_end_work_under_a_limit_on_files(start_cluster, start_worker):
    script = """
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
        store = plasmid.connect(sys.argv[1])
        store.put(bytes(4096))
        for size in ((6 << 20) - 8192, (6 << 20) - 4096, 0):
            with store.create(size) as draft:
                draft.buffer[:] = data = os.urandom(size)
            assert store.get(draft.ref) == data
            store.free(draft.ref)
    """
    assert_ends_well(start_worker(script, start_cluster(1).nodes[0].socket))


def test_puts_work_under_a_limit_on_the_size_of_files(start_cluster, start_worker):
    script = """
        import resource, signal
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
        store = plasmid.connect(sys.argv[1])
        buffers = [os.urandom(size) for size in (20_000, 1, 300_001, (33 << 20) + 1)]
        assert store.get_many(store.put_many(buffers), verify=True) == buffers
        with store.create(3 << 20) as draft:
            draft.buffer[:] = data = os.urandom(3 << 20)
        assert store.get(draft.ref, verify=True) == data
    """
    assert_ends_well(start_worker(script, start_cluster(1).nodes[0].socket))


# Other mappings take up most of the allowance, so that few objects are needed to pass it.
CROWDED = """
        import mmap
        store = plasmid.connect(sys.argv[1])
        others = [mmap.mmap(-1, 1) for _ in range(int(sys.argv[2]) - 2000)]
"""


@fills_mappings
@pytest.mark.parametrize("kept", ["draft", "buffer"])
def test_sealed_drafts_can_be_kept_in_any_number(start_cluster, start_worker, kept):
    script = f"""{CROWDED}
        kept = []
        for _ in range(4000):
            with store.create(1) as draft:
                buffer = draft.buffer
            kept.append({kept})
    """
    assert_ends_well(start_worker(script, start_cluster(1).nodes[0].socket, MOST_MAPPINGS))


@fills_mappings
def test_writable_values_can_be_kept_in_any_number(start_cluster, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        ref = store.put_value(__import__("pickle").PickleBuffer(bytearray(b"AC")))
        kept = store.get_values([ref] * (int(sys.argv[2]) + 100), writable=True)
        kept[-1][0] = ord("G")
        assert kept[-2:] == [b"AC", b"GC"]
        del kept
        store.create(1).seal()
    """
    assert_ends_well(start_worker(script, start_cluster(1).nodes[0].socket, MOST_MAPPINGS))


@pytest.mark.parametrize(
    "call",
    [
        "store.put_many(slowly(b'ACGT'))",
        "store.get_many(slowly(ref))",
        "store.scatter([b'A'], slowly(store.node))",
        "plasmid.datasets.open(store, Slow())",
    ],
    ids=["buffers", "refs", "nodes", "path"],
)
def test_exit_is_clean_while_a_daemon_thread_works_out_an_argument(cluster, start_worker, call):
    script = f"""
        import threading, time
        store = plasmid.connect(sys.argv[1])
        ref, began = store.put(b"A"), threading.Event()

        def slowly(item):
            yield item
            began.set()
            while True:
                time.sleep(0.001)

        class Slow:
            def __fspath__(self):
                list(slowly(None))

            def __del__(self, sleep=time.sleep):
                sleep(0.05)

        threading.Thread(target=lambda: {call}, daemon=True).start()
        began.wait()
        sys.modules["keeps_the_exit_slow"] = Slow()
    """
    assert_ends_well(start_worker(script, cluster.nodes[0].socket))


@pytest.mark.parametrize("call", ["store.get(ref)", "next(stream)", "store.get_value(ref)"])
def test_exit_is_clean_while_the_collector_runs_a_finalizer_in_a_daemon_threads_call(
    cluster, start_worker, call
):
    script = f"""
        import gc, threading, time
        store = plasmid.connect(sys.argv[1])
        ref, began = store.put_value([[]]), threading.Event()
        stream = store.stream([ref] * 1000)

        class Garbage:
            def __init__(self):
                self.cycle = self

            def __del__(self):
                if not threading.current_thread().daemon:
                    return Garbage()
                began.set()
                while True:
                    time.sleep(0.001)

        class Slow:
            def __del__(self, sleep=time.sleep):
                sleep(0.05)

        def work():
            gc.collect()
            gc.set_threshold(100)
            kept = []
            Garbage()
            while True:
                kept.append({call})

        threading.Thread(target=work, daemon=True).start()
        began.wait()
        sys.modules["keeps_the_exit_slow"] = Slow()
    """
    assert_ends_well(start_worker(script, cluster.nodes[0].socket))


@pytest.mark.parametrize("keeper", ["__main__", "sys", "os"])
def test_a_finalizer_can_use_a_store_while_the_interpreter_exits(cluster, start_worker, keeper):
    script = f"""
        class Late:
            def __del__(self, write=os.write, expected=plasmid.ObjectFreed):
                try:
                    with self.store.scope():
                        self.store.put(b"C")
                    self.store.get(self.ref)
                except expected:
                    write(1, b"freed")

        late = Late()
        late.cycle, late.store = late, plasmid.connect(sys.argv[1])
        late.ref = late.store.put(b"A")
        late.store.free(late.ref)
        sys.modules["{keeper}"].kept = late
        del late
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    assert (*worker.communicate(), worker.returncode) == ("freed", "", 0)


def test_the_collector_can_take_the_error_of_a_put_of_a_pickled_view(cluster, start_worker):
    script = """
        import gc, pickle

        class Wrapper:
            def __reduce_ex__(self, protocol):
                return bytes, (pickle.PickleBuffer(self.view),)

        def put(store):
            value = Wrapper()
            value.view = store.get(store.put(b"ACGT"))
            store.close()
            try:
                store.put_value(value)
            except plasmid.NodeUnreachable as error:
                cycle = error

        put(plasmid.connect(sys.argv[1]))
        gc.collect()
    """
    assert_ends_well(start_worker(script, cluster.nodes[0].socket))


def test_the_exit_cuts_off_no_thread_that_an_async_store_is_starting(cluster, start_worker):
    """The crash needs a thread that is yet to be scheduled, so the test slows each start down."""
    script = """
        import asyncio, atexit, threading, time
        began, loop = threading.Event(), asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()

        def ask():
            call = plasmid.aio.AsyncStore(store).run(store.stats)
            return asyncio.run_coroutine_threadsafe(call, loop)

        def start_slowly(thread, start=threading.Thread.start):
            os.write(1, b"(")
            began.set()
            time.sleep(0.2)
            start(thread)
            os.write(1, b")")

        @atexit.register
        def after_the_librarys_own():
            ask().result()
            while threading.active_count() > 2:
                time.sleep(0.01)
            threading.Thread.start = start_slowly
            ask()
            began.wait()

        import plasmid.aio
        store = plasmid.connect(sys.argv[1])
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    starts, errors = worker.communicate()
    assert (errors, worker.returncode) == ("", 0)
    assert starts.count("(") == starts.count(")") > 0


def test_a_program_exits_though_it_has_abandoned_a_write_that_has_ended(cluster, start_worker):
    script = """
        import asyncio, threading, time
        store, loop = plasmid.aio.AsyncStore(plasmid.connect(sys.argv[1])), asyncio.new_event_loop()
        loop.set_exception_handler(lambda *_: None)
        task = loop.create_task(store.put(b"ACGT"))
        loop.call_soon(loop.stop)
        loop.run_forever()
        loop.close()
        while threading.active_count() > 1:
            time.sleep(0.01)
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    assert worker.wait(PATIENCE_SECONDS) == 0


@pytest.mark.parametrize(
    "case",
    [
        "captures",
        "captures_all",
        "queue",
        "throws",
        "cancelled",
        "ready_once",
        "push_ready_once",
        "least_timeout",
    ],
)
def test_no_use_of_a_cpp_wait_harms_the_client(cluster, case):
    here, there = cluster.nodes[:2]
    program = ROOT / "build/release/tests/client_waits"
    ended = run(program, here.socket, there.socket, there.pid, case)
    assert (ended.returncode, ended.stderr) == (0, "")


def test_a_cpp_event_loop_hears_that_its_node_is_silent(start_cluster):
    [node] = start_cluster(1, timeout=4).nodes
    program = ROOT / "build/release/tests/client_waits"
    ended = run(program, node.socket, node.socket, node.pid, "own_node_is_silent")
    assert (ended.returncode, ended.stderr) == (0, "")
