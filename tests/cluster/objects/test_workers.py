"""A worker's life: threads, signals, forks, closing and exiting."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import plasmid
from support import MIB, frozen, random_buffers, random_bytes, wait_until, wait_until_empty


def assert_clean_exit(worker, output: str = "") -> None:
    assert (*worker.communicate(), worker.returncode) == (output, "", 0)


def test_calls_that_time_out_on_a_frozen_node_are_not_queued_without_limit(start_cluster):
    cluster = start_cluster(1, timeout=1)
    store = cluster.connect()
    ref = store.put(b"kept")

    def is_refused() -> bool:
        with pytest.raises((plasmid.Timeout, plasmid.NodeUnreachable)) as raised:
            store.get_many([ref] * 10_000, timeout=0)
        return raised.type is plasmid.NodeUnreachable

    def works() -> bool:
        with contextlib.suppress(plasmid.NodeUnreachable):
            return store.get(ref) == b"kept"

    with frozen(cluster.nodes[0]):
        wait_until(is_refused, "calls are refused at once")
    wait_until(works, "the node has caught up")


def test_importing_the_package_loads_nothing_heavy(start_worker):
    heavy = {"numpy", "rich", "subprocess", "argparse", "inspect"}
    worker = start_worker(f"print(*{heavy} & set(sys.modules))")
    assert_clean_exit(worker, "\n")


def test_threads_share_a_store(cluster, here, there):
    def work(_):
        for _ in range(20):
            buffers = random_buffers(20)
            refs = [here.put(buffers[0]), *here.scatter(buffers[1:], [cluster.names[2]] * 19)]
            assert there.get_many(refs) == buffers
            there.free(refs)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(8)))
    wait_until_empty(here, there)


def test_a_waiting_call_holds_up_no_other_thread_and_ends_at_close(cluster, here, there):
    ref = here.put(b"out of reach")
    with frozen(cluster.nodes[0]), ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(there.get, ref)
        wait_until(lambda: there.stats()["fetches"] == 1, "the call waits")
        for _ in range(100):
            assert there.get(there.put(b"local")) == b"local"
        assert not waiting.done()
        there.close()
        assert isinstance(waiting.exception(), plasmid.Error)


@pytest.mark.parametrize(
    "call",
    ["get(ref)", "get_many([ref])", "free(ref)", "push(store.put(b''), frozen).wait()"],
)
def test_ctrl_c_ends_a_waiting_call_and_the_store_lives_on(cluster, there, start_worker, call):
    script = f"""
        import signal
        store = plasmid.connect(sys.argv[1])
        ref, frozen = plasmid.Ref.parse(sys.argv[2]), sys.argv[3]
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            store.{call}
        except KeyboardInterrupt:
            print(bytes(store.get(store.put(b"alive"))))
    """
    ref = there.put(b"out of reach")
    with frozen(cluster.nodes[1]):
        worker = start_worker(script, cluster.nodes[0].socket, ref, there.node)
        assert_clean_exit(worker, "b'alive'\n")


def test_ctrl_c_in_a_scatter_orphans_nothing(cluster, here, there, start_worker):
    script = """
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        store = plasmid.connect(sys.argv[1])
        try:
            store.scatter([bytes(100_000)] * 60, store.nodes() * 20)
        except KeyboardInterrupt:
            print("interrupted")
        input()
    """
    with frozen(cluster.nodes[2]):
        worker = start_worker(script, cluster.nodes[0].socket)
        wait_until(lambda: there.stats()["objects"] == 20, "a third is placed")
        worker.send_signal(signal.SIGINT)
        assert worker.stdout.readline() == "interrupted\n"
    wait_until_empty(here, there, cluster.connect(2))
    assert worker.poll() is None  # So it is not the owner's end that emptied the stores.


def test_a_bad_item_in_put_many_orphans_nothing(here):
    with pytest.raises(TypeError):
        here.put_many([b"good", "text", b"good"])
    assert here.stats()["objects"] == 0


@pytest.mark.parametrize("call", ["put_many", "put_joined", "scatter"])
def test_an_iterator_that_refills_one_buffer_is_refused(here, call):
    def chunks(buffer: memoryview, stride: int):
        for index, base in enumerate(b"AC"):
            buffer[index * stride] = base
            yield buffer[index * stride :][:1]

    def save(stride: int):
        places = [[here.node] * 2] * (call == "scatter")
        return getattr(here, call)(chunks(memoryview(bytearray(2)), stride), *places)

    with pytest.raises(plasmid.InvalidArgument, match="already given"):
        save(stride=0)
    assert here.stats()["objects"] == 0
    made = save(stride=1)
    assert b"".join(here.get_many(made if isinstance(made, list) else [made])) == b"AC"


def test_views_outlive_their_store_and_its_node(cluster, here, there):
    data = random_bytes(MIB + 1)
    view = there.get(here.put(data))
    there.close()
    there.close()
    with pytest.raises(plasmid.Error, match="closed"):
        there.put(b"late")
    here.close()
    successor = cluster.connect(1)
    successor.put_many([bytes(MIB)] * 60)
    assert view == data
    cluster.nodes[1].kill()
    assert view == data


def test_a_closed_store_lets_go_of_the_stores_memory(cluster, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        store.get(store.put(bytes(1 << 20)))
        print(); input()
        store.close()
        print(); input()
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    process = Path(f"/proc/{worker.pid}")

    def holds_the_store() -> bool:
        files = [str(link.readlink()) for link in (process / "fd").iterdir()]
        return "/dev/shm/" in "".join([*files, (process / "maps").read_text()])

    worker.stdout.readline()
    assert holds_the_store()
    print(file=worker.stdin, flush=True)
    worker.stdout.readline()
    assert not holds_the_store()


def test_exit_is_clean_with_views_drafts_and_daemon_threads(cluster, here, there, start_worker):
    script = """
        import threading
        store = plasmid.connect(sys.argv[1])
        view, draft = store.get(store.put(b"held")), store.create(100)
        busy = threading.Semaphore(0)

        def churn():
            while True:
                store.free(store.put_many([b"x"] * 10))
                busy.release()

        out_of_reach = plasmid.Ref.parse(sys.argv[2])
        threading.Thread(target=store.get, args=[out_of_reach], daemon=True).start()
        for _ in range(4):
            threading.Thread(target=churn, daemon=True).start()
        for _ in range(100):
            busy.acquire()
    """
    ref = there.put(b"out of reach")
    with frozen(cluster.nodes[1]):
        for _ in range(5):
            assert_clean_exit(start_worker(script, cluster.nodes[0].socket, ref))
    wait_until_empty(here)


def test_a_forked_child_connects_anew_and_harms_nothing_of_its_parent(cluster, start_worker):
    script = """
        import warnings
        warnings.filterwarnings("ignore", ".* is multi-threaded")  # Of any fork, from Python 3.12.
        store = plasmid.connect(sys.argv[1])
        ref = store.put(b"parent's")
        view, draft = store.get(ref), store.create(2)
        if os.fork() == 0:
            try:
                store.put(b"child's")
            except plasmid.Error as error:
                print("fork" in str(error))
            print(bytes(view), bytes(plasmid.connect(sys.argv[1]).get(ref)))
            del view, draft
            store.close()
            sys.exit()
        assert os.wait()[1] == 0
        draft.buffer[:] = b"ok"
        print(*map(bytes, store.get_many([ref, draft.seal()])))
    """
    expected = """True\nb"parent's" b"parent's"\nb"parent's" b'ok'\n"""
    assert_clean_exit(start_worker(script, cluster.nodes[0].socket), expected)


def test_the_optional_modules_need_no_import_of_their_own(start_worker):
    worker = start_worker("print(plasmid.aio.__name__, plasmid.datasets.__name__)")
    assert_clean_exit(worker, "plasmid.aio plasmid.datasets\n")
