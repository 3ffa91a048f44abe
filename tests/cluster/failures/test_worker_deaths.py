"""Workers that die at the worst moment, fork, or outlive their node."""

import itertools
import os
import signal

import pytest

import plasmid
from faults import raises_in_time, strike_process
from support import (
    MIB,
    build_preload,
    descriptors,
    frozen,
    is_running,
    random_bytes,
    store_file,
    wait_until,
    wait_until_empty,
)

HUGE_PAGE = 2 * MIB

SMALL_PUTS = (
    'store.free([store.put(b"one"), *store.put_many([b"a", b"few"]), store.put(bytes(60_000))])'
)


@pytest.mark.parametrize(
    "call",
    [
        "store.put(bytes(1 << 20))",
        "store.put_many([bytes(100_000)] * 100)",
        "store.scatter([bytes(1 << 20)] * 9, store.nodes() * 3)",
        "with store.create(1 << 20) as draft: draft.buffer[0] = 1",
        "store.get_many([store.put(b'own'), plasmid.Ref.parse(sys.argv[2])])",
        "store.push(store.put(bytes(1 << 20)), store.nodes()[1]).wait()",
        SMALL_PUTS,
    ],
    ids=["put", "put_many", "scatter", "create", "get", "push", "run"],
)
def test_a_worker_killed_at_any_step_leaves_nothing(
    cluster, start_worker, scratch, monkeypatch, call
):
    stores = [cluster.connect(index) for index in range(3)]
    neighbour = stores[0].put(data := random_bytes(MIB))
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("die_at_call.cc", scratch)))
    script = f"store = plasmid.connect(sys.argv[1])\n{call}\nos._exit(0)"
    for step in itertools.count():
        monkeypatch.setenv("DIE_AT_STEP", str(step))
        remote = stores[1].put(data)
        status = start_worker(script, cluster.nodes[0].socket, remote).wait()
        stores[1].free(remote)
        wait_until(lambda: stores[0].stats()["objects"] == 1, "its objects have gone")
        wait_until_empty(*stores[1:])
        if status != -signal.SIGKILL:
            break
    assert status == 0 and step >= 6
    assert stores[0].get(neighbour) == data
    stores[0].free(neighbour)
    wait_until_empty(*stores)


def test_a_worker_killed_while_it_waits_for_room_holds_up_nobody(cluster, here, start_worker):
    ballast = here.put(bytes(40 * MIB))
    script = "plasmid.connect(sys.argv[1]).put(bytes(40 << 20))"
    worker = start_worker(script, cluster.nodes[0].socket)
    wait_until(lambda: here.stats()["waiting_for_room"] == 1, "it waits")
    worker.kill()
    wait_until(lambda: here.stats()["waiting_for_room"] == 0, "its claim has gone")
    here.free([ballast, here.put(bytes(20 * MIB))])
    wait_until_empty(here)


def test_a_killed_readers_pins_go_even_as_it_releases_them(cluster, here, there, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        refs = list(map(plasmid.Ref.parse, sys.argv[2:]))
        views = store.get_many(refs)
        print()
        while True:
            views.append(store.get(refs[len(views) % len(refs)]))
            views.pop(0)
    """
    refs = here.put_many([bytes(100_000)] * 100)
    for _ in range(5):
        reader = start_worker(script, cluster.nodes[1].socket, *refs)
        reader.stdout.readline()
        reader.kill()
    here.free(refs)
    wait_until_empty(here, there)


def test_a_push_outlives_the_worker_that_asked_for_it(cluster, here, there, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        print(); input()
        store.push([plasmid.Ref.parse(sys.argv[2])] * 1000, sys.argv[3])
        os._exit(0)
    """
    ref = here.put(random_bytes(MIB))
    worker = start_worker(script, cluster.nodes[0].socket, ref, there.node)
    worker.stdout.readline()
    with frozen(cluster.nodes[0]):
        worker.communicate("\n")
    wait_until(lambda: there.contains(ref), "it has arrived")


def test_an_owner_ends_with_its_process_though_a_child_keeps_its_socket(start_testbed, start_owner):
    testbed = start_testbed(2)
    owner, [ref], _ = start_owner(testbed.nodes[0], testbed.nodes[0], MIB)
    print("print(os.fork() or os._exit(len(os.read(0, 1))))", file=owner.stdin, flush=True)
    child = int(owner.stdout.readline())
    strike_process(owner, "killed")
    with raises_in_time(plasmid.OwnerDied, testbed):
        testbed.connect(1).get(ref)
    wait_until_empty(testbed.connect(0))
    assert is_running(child)


def test_forking_amid_busy_threads_hangs_no_child(cluster, start_worker):
    script = """
        import threading
        store = plasmid.connect(sys.argv[1])
        ref = store.put(b"parent's")

        def churn():
            while True:
                refs = store.put_many([b"x"] * 10)
                assert store.get_many(refs) == [b"x"] * 10
                store.free(refs)

        for _ in range(4):
            threading.Thread(target=churn, daemon=True).start()
        for _ in range(50):
            view = store.get(ref)
            if os.fork() == 0:
                del view
                store.close()
                with plasmid.connect(sys.argv[1]) as own:
                    os._exit(own.get(ref) != b"parent's")
            assert os.wait()[1] == 0
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)


def test_a_forked_child_cannot_write_to_its_parents_draft(cluster, start_worker):
    script = """
        import resource
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        store = plasmid.connect(sys.argv[1])
        sealed, is_sealed = os.pipe()
        with store.create(6) as draft:
            buffer = draft.buffer
            buffer[:] = b"parent"
            if os.fork() == 0:
                os.read(sealed, 1)
                buffer[:] = b"child!"
                os._exit(0)
        os.write(is_sealed, b"!")
        os.wait()
        print(bytes(store.get(draft.ref)))
    """
    assert start_worker(script, cluster.nodes[0].socket).communicate() == ("b'parent'\n", "")


def test_a_forked_child_that_drops_its_parents_draft_keeps_its_own_memory(cluster, start_worker):
    script = """
        import mmap
        draft = plasmid.connect(sys.argv[1]).create(16 << 20)
        if os.fork() == 0:
            own = [mmap.mmap(-1, 1 << 20) for _ in range(200)]
            del draft
            os._exit(sum(memory[0] for memory in own))
        print(os.wait()[1])
    """
    assert start_worker(script, cluster.nodes[0].socket).communicate() == ("0\n", "")


def test_a_program_that_a_worker_runs_inherits_nothing(cluster, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        view, draft = store.get(store.put(b"held")), store.create(1)
        os.execvp("cat", ["cat"])
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    print("running", file=worker.stdin, flush=True)
    assert worker.stdout.readline() == "running\n"
    assert len(descriptors(worker.pid)) == 3
    wait_until_empty(cluster.connect(0))


class OldStore:
    """Watches the memory that a node's store takes, beyond the node's life."""

    def __init__(self, node) -> None:
        self._file = os.open(store_file(node.pid), os.O_RDONLY)

    def __del__(self) -> None:
        os.close(self._file)

    def wait_until_at_most(self, size: int) -> None:
        wait_until(lambda: os.fstat(self._file).st_blocks * 512 <= size, "the old pages are freed")


@pytest.mark.parametrize("stop", [signal.SIGKILL, signal.SIGINT], ids=["killed", "stopped"])
def test_a_restarted_node_gets_back_all_pages_but_those_of_live_views(cluster, stop):
    node, old_store = cluster.nodes[0], OldStore(cluster.nodes[0])
    idle, viewing, closed = (cluster.connect(0) for _ in range(3))
    buffers = [random_bytes(MIB) for _ in range(40)]
    refs = idle.put_many(buffers)
    views = [viewing.get(refs[10]), closed.get(refs[30])]
    closed.close()
    draft = idle.create(MIB)
    kept = draft.buffer

    node.process.send_signal(stop)
    node.process.wait()
    node.restart()
    old_store.wait_until_at_most(4 * HUGE_PAGE)
    successor = cluster.connect(0)
    successor.put_many([bytes(MIB)] * 60)
    kept[:] = bytes(MIB)
    assert views == [buffers[10], buffers[30]]
    with pytest.raises(plasmid.NodeUnreachable):
        draft.seal()
    for reader in (successor, viewing, idle):
        with pytest.raises(plasmid.OwnerDied):
            reader.get(refs[0])
    assert successor.get(idle.put(b"late")) == b"late"
    assert views == [buffers[10], buffers[30]]


@pytest.mark.parametrize("parent", ["pass", "store.close()", "os._exit(0)"])
def test_a_forked_child_does_not_keep_a_dead_nodes_pages(cluster, start_worker, parent):
    script = f"""
        store = plasmid.connect(sys.argv[1])
        if os.fork() == 0:
            own = plasmid.connect(sys.argv[1])
        else:
            os.write(1, b"parent\\n")
            {parent}
        os.write(1, b"done\\n")
        os.read(0, 1)
    """
    old_store, watcher = OldStore(cluster.nodes[0]), cluster.connect(0)
    worker = start_worker(script, cluster.nodes[0].socket)
    for _ in range(2 if "exit" in parent else 3):
        worker.stdout.readline()
    workers = 3 if parent == "pass" else 2
    wait_until(lambda: watcher.stats()["workers"] == workers, "the node has seen it all")
    cluster.nodes[0].kill()
    old_store.wait_until_at_most(0)
