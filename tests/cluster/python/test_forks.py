"""What a forked child has inherited stays right, and costs no more than it must."""

import os
import signal
import sys
import textwrap
import time

import pytest

from support import MIB, is_running, run, store_file, wait_until, wait_until_empty

# The child says what its view holds at each line that it reads, and drops the view at "drop".
SCRIPT = """
    store = plasmid.connect(sys.argv[1])
    view = store.get(plasmid.Ref.parse(sys.argv[2]))
    hear, say = os.pipe()
    if os.fork() == 0:
        {child}
        os.closerange(3, 1000)
        while line := sys.stdin.readline():
            if line == "drop\\n":
                view = b""
            print(bytes(sorted(set(view))))
        os._exit(0)
    os.close(say)
    os.read(hear, 1)
    {parent}
    print("ready")
    __import__("signal").pause()
"""
BARE_FORK = "__import__('ctypes').PyDLL(None)._Fork()"
PARENTS = {
    "releases": "del view; store.stats()",
    "closes": "del view; store.close(); del store",
    "is_killed": "print('ready'); os.kill(os.getpid(), 9)",
    "runs_a_program": "os.execvp('sh', ['sh', '-c', 'echo ready; exec sleep 600'])",
}


def ask(worker, line: str = "") -> str:
    print(line, file=worker.stdin, flush=True)
    return worker.stdout.readline().strip()


def start_family(start_worker, node, ref, parent: str, child: str = "pass"):
    worker = start_worker(SCRIPT.format(parent=PARENTS[parent], child=child), node.socket, ref)
    assert worker.stdout.readline() == "ready\n", worker.stderr.read()
    if parent == "is_killed":
        worker.wait()
    return worker


def allocated(file: int) -> int:
    return os.fstat(file).st_blocks * 512


@pytest.mark.parametrize(
    "child", ["pass", "os.fork() and os._exit(0)"], ids=["child", "grandchild"]
)
@pytest.mark.parametrize("parent", PARENTS)
def test_a_childs_view_keeps_its_bytes_until_the_child_drops_it(
    start_cluster, start_worker, parent, child
):
    cluster = start_cluster(1, store="16MiB")
    here = cluster.connect(0)
    ref = here.put(b"A" * MIB)
    worker = start_family(start_worker, cluster.nodes[0], ref, parent, child)
    here.free(ref)
    for _ in range(10):
        here.free(here.put_many([b"B" * MIB] * 13))
    assert ask(worker) == "b'A'"
    ask(worker, "drop")
    wait_until_empty(here)


@pytest.mark.parametrize("parent", PARENTS)
def test_a_child_that_ran_no_fork_handlers_keeps_its_views_bytes(
    start_cluster, start_worker, parent
):
    cluster = start_cluster(1, store="16MiB")
    here = cluster.connect(0)
    ref = here.put(b"A" * MIB)
    script = SCRIPT.format(parent=PARENTS[parent], child="pass").replace("os.fork()", BARE_FORK)
    worker = start_worker(script, cluster.nodes[0].socket, ref)
    assert worker.stdout.readline() == "ready\n", worker.stderr.read()
    here.free(ref)
    for _ in range(10):
        here.free(here.put_many([b"B" * MIB] * 13))
    assert ask(worker) == "b'A'"
    worker.stdin.close()
    wait_until_empty(here)


def test_a_child_that_ran_no_fork_handlers_pins_no_later_view(cluster, here, start_worker):
    script = f"""
        store = plasmid.connect(sys.argv[1])
        if {BARE_FORK} != 0:
            store.get(plasmid.Ref.parse(sys.argv[2]))
            print()
        sys.stdin.read()
        os._exit(0)
    """
    ref = here.put(bytes(MIB))
    assert start_worker(script, cluster.nodes[0].socket, ref).stdout.readline()
    here.free(ref)
    wait_until_empty(here)


def test_a_child_pins_only_what_it_inherited_and_only_while_it_lives(cluster, here, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        early, late = map(plasmid.Ref.parse, sys.argv[2:])
        view = store.get(early)
        if (child := os.fork()) == 0:
            __import__("signal").pause()
        store.get(late)
        del view
        print(child)
        input()
    """
    refs = here.put_many([bytes(MIB), bytes(8 * MIB)])
    worker = start_worker(script, cluster.nodes[0].socket, *refs)
    child = int(worker.stdout.readline())
    try:
        here.free(refs)
        wait_until(lambda: here.stats()["store_used_bytes"] < 2 * MIB, "the later view has gone")
        assert here.stats()["store_used_bytes"] >= MIB
    finally:
        os.kill(child, signal.SIGKILL)
    wait_until_empty(here)


@pytest.mark.parametrize(
    ("parent", "stop"),
    [("releases", signal.SIGKILL), ("closes", signal.SIGKILL), ("is_killed", signal.SIGTERM)],
)
def test_a_child_keeps_only_its_views_of_a_stopped_node(start_cluster, start_worker, parent, stop):
    cluster = start_cluster(1)
    node, here = cluster.nodes[0], cluster.connect(0)
    worker = start_family(start_worker, node, here.put(b"A" * MIB), parent)
    here.close()
    with store_file(node.pid).open("rb") as file:
        if parent == "is_killed":
            with cluster.connect(0) as asker:
                wait_until(lambda: asker.owned_here() == [], "the node has answered")
        node.process.send_signal(stop)
        node.process.wait()
        wait_until(lambda: allocated(file.fileno()) <= 4 * MIB, "the other pages are freed")
        assert ask(worker) == "b'A'"


def test_views_that_were_lent_with_no_descriptor_to_spare_come_back(cluster, here, start_worker):
    script = """
        import resource
        store = plasmid.connect(sys.argv[1])
        view = store.get(ref := store.put(bytes(1 << 20)))
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        for _ in range(3):
            os.waitpid(os.fork() or os._exit(0), 0)
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        del view
        store.free(ref)
        print("freed")
        input()
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    assert worker.stdout.readline() == "freed\n"
    wait_until_empty(here)
    assert worker.poll() is None


@pytest.mark.parametrize("fork", ["os.fork()", BARE_FORK], ids=["fork", "bare"])
def test_a_view_that_was_lent_with_no_descriptor_to_spare_keeps_its_bytes(
    start_cluster, start_worker, fork
):
    at_the_limit = f"""
    import ctypes, resource
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    os.waitpid(os.fork() or os._exit(0), 0)
    if {fork} == 0:"""
    parent = "resource.setrlimit(resource.RLIMIT_NOFILE, limits); del view; store.stats()"
    child = "os.fork() and os._exit(0)" if fork == "os.fork()" else "pass"
    script = SCRIPT.format(parent=parent, child=child)
    cluster = start_cluster(1, store="16MiB")
    here = cluster.connect(0)
    ref = here.put(b"A" * MIB)
    script = script.replace("\n    if os.fork() == 0:", at_the_limit)
    worker = start_worker(script, cluster.nodes[0].socket, ref)
    assert worker.stdout.readline() == "ready\n", worker.stderr.read()
    here.free(ref)
    for _ in range(10):
        here.free(here.put_many([b"B" * MIB] * 13))
    assert ask(worker) == "b'A'"
    ask(worker, "drop") if fork == "os.fork()" else worker.stdin.close()
    wait_until_empty(here)


def test_a_loan_without_a_descriptor_is_not_ended_by_a_page_of_another_ipc_namespace(
    start_cluster, start_worker
):
    if os.geteuid() != 0 or run("unshare", "--ipc", "true").returncode != 0:
        pytest.skip("it needs IPC namespaces")
    # Each worker's first page has the same id, since each is the first in its namespace.
    at_the_limit = """
    import ctypes, resource, subprocess
    unshare = lambda: ctypes.CDLL(None).unshare(0x8000000)  # CLONE_NEWIPC
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    assert unshare() == 0
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    os.waitpid(os.fork() or os._exit(0), 0)
    if os.fork() == 0:"""
    other = """if True:
        import os, plasmid, resource, sys
        store = plasmid.connect(sys.argv[1])
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
        os.waitpid(os.fork() or os._exit(0), 0)
        print(flush=True)
        sys.stdin.read()"""
    parent = f"""resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert unshare() == 0
    command = [sys.executable, "-c", {other!r}, sys.argv[1]]
    other = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert other.stdout.readline()
    del view
    os.waitpid(os.fork() or os._exit(0), 0)  # This thread then looks at the loans.
    store.stats()"""
    script = SCRIPT.replace("\n    if os.fork() == 0:", at_the_limit)
    cluster = start_cluster(1, store="16MiB")
    here = cluster.connect(0)
    ref = here.put(b"A" * MIB)
    worker = start_worker(script.format(parent=parent, child="pass"), cluster.nodes[0].socket, ref)
    assert worker.stdout.readline() == "ready\n", worker.stderr.read()
    here.free(ref)
    for _ in range(10):
        here.free(here.put_many([b"B" * MIB] * 13))
    assert ask(worker) == "b'A'"


def test_a_child_without_views_has_nothing_of_the_store(cluster, start_worker):
    script = """
        import warnings
        from pathlib import Path
        warnings.filterwarnings("ignore", "This process .* is multi-threaded")  # From Python 3.12.
        before = len(os.listdir("/proc/self/fd"))
        store = plasmid.connect(sys.argv[1])
        if os.fork() == 0:
            print("/dev/shm/#" in Path("/proc/self/maps").read_text())
            print(len(os.listdir("/proc/self/fd")) - before)
    """
    assert start_worker(script, cluster.nodes[0].socket).communicate() == ("False\n0\n", "")


def test_a_child_reads_nothing_else_in_the_place_of_its_parents_draft(cluster, start_worker):
    script = """
        import mmap, resource, warnings
        warnings.filterwarnings("ignore", "This process .* is multi-threaded")  # From Python 3.12.
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        draft = plasmid.connect(sys.argv[1]).create(16 << 20)
        kept = draft.buffer
        if os.fork() == 0:
            try:
                draft.buffer
            except plasmid.InvalidArgument:
                print("refused")
            own = [mmap.mmap(-1, 1 << 20) for _ in range(500)]
            print(kept[8 << 20])
        else:
            print(os.WIFSIGNALED(os.wait()[1]))
    """
    assert start_worker(script, cluster.nodes[0].socket).communicate() == ("refused\nTrue\n", "")


def test_a_child_with_its_parents_pid_knows_that_it_is_a_child(cluster):
    script = """
        import asyncio, ctypes, os, sys, plasmid.aio
        store = plasmid.aio.AsyncStore(plasmid.connect(sys.argv[1]))
        if ctypes.CDLL(None).unshare(0x20000000) == 0 and os.fork() == 0:  # CLONE_NEWPID
            for put in (store.store.put, lambda *call: asyncio.run(store.put(*call))):
                try:
                    put(b"AC", 5)
                except plasmid.Error as error:
                    print(os.getpid(), "forked" in str(error), flush=True)
            os._exit(0)
        os.wait()
    """
    if os.geteuid() != 0 or run("unshare", "--pid", "--kill-child", "true").returncode != 0:
        pytest.skip("it needs PID namespaces")
    python = [sys.executable, "-c", textwrap.dedent(script), cluster.nodes[0].socket]
    assert run("unshare", "--pid", "--kill-child", *python).stdout == "1 True\n" * 2


def sweepers_of(node) -> list[int]:
    return [int(pid) for pid in run("pgrep", "--parent", node.pid).stdout.split()]


def test_an_orphan_keeps_only_its_views_of_a_killed_node(start_cluster, start_worker):
    cluster = start_cluster(1)
    node = cluster.nodes[0]
    with cluster.connect(0) as here:
        worker = start_family(start_worker, node, here.put(b"A" * MIB), "is_killed")
    [sweeper] = wait_until(lambda: sweepers_of(node), "the node has noticed the orphan")
    with store_file(node.pid).open("rb") as file:
        node.kill()
        wait_until(lambda: not is_running(sweeper), "the sweeper has ended")
        assert allocated(file.fileno()) <= 4 * MIB
    assert ask(worker) == "b'A'"


def test_a_sweeper_is_replaced_if_killed_and_ends_with_the_last_orphan(cluster, here, start_worker):
    node, ref = cluster.nodes[0], here.put(b"A" * MIB)
    worker = start_family(start_worker, node, ref, "is_killed")
    [first] = wait_until(lambda: sweepers_of(node), "the node has noticed the orphan")
    os.kill(first, signal.SIGKILL)
    wait_until(lambda: set(sweepers_of(node)) - {first}, "there is another")
    ask(worker, "drop")
    wait_until(lambda: not sweepers_of(node), "it has ended")
    assert here.get(ref) == b"A" * MIB


@pytest.mark.parametrize("first", ["worker", "node"])
def test_an_orphan_keeps_only_its_views_if_its_parent_died_with_the_node(
    start_cluster, start_worker, first
):
    cluster = start_cluster(1)
    node = cluster.nodes[0]
    with cluster.connect(0) as here:
        worker = start_family(start_worker, node, here.put(b"A" * MIB), "releases")
    with store_file(node.pid).open("rb") as file:
        both = [worker, node.process] if first == "worker" else [node.process, worker]
        for process in both:
            process.send_signal(signal.SIGSTOP)
        for process in both:
            process.kill()
            process.wait()
        wait_until(lambda: allocated(file.fileno()) <= 4 * MIB, "the other pages are freed")
    assert ask(worker) == "b'A'"


@pytest.mark.xfail(reason="journal/bugs/client-nobody-left-to-sweep.md")
def test_an_orphan_keeps_only_its_views_if_its_node_never_heard_of_the_fork(
    start_cluster, start_worker
):
    cluster = start_cluster(1)
    node = cluster.nodes[0]
    script = SCRIPT.format(parent="pass", child="pass")
    script = script.replace("hear, say =", "print(); input(); hear, say =")
    with cluster.connect(0) as here:
        worker = start_worker(script, node.socket, here.put(b"A"))
        worker.stdout.readline()
    with store_file(node.pid).open("rb") as file:
        node.freeze()
        assert ask(worker) == "ready"
        for process in (worker, node.process):
            process.kill()
            process.wait()
        time.sleep(0.5)
        assert allocated(file.fileno()) <= 4 * MIB


def test_an_orphan_keeps_no_view_that_its_parent_took_after_the_fork(cluster, here, start_worker):
    parent = "later = store.get(store.put(bytes(8 << 20)))"
    script = SCRIPT.format(parent=parent, child="pass")
    worker = start_worker(script, cluster.nodes[0].socket, here.put(b"A"))
    assert worker.stdout.readline() == "ready\n"
    worker.kill()
    worker.wait()
    wait_until(lambda: here.stats()["store_used_bytes"] < MIB, "the later view is released")
    assert ask(worker) == "b'A'"


@pytest.mark.parametrize("forks", ["fork fork", "fork bare", "bare fork"])
def test_orphans_of_two_forks_keep_their_views_bytes(start_cluster, start_worker, forks):
    """Each view is in huge pages of its own, and the parent has dropped the first by the second."""
    script = f"""
        import signal
        store = plasmid.connect(sys.argv[1])
        for kind, byte in zip(sys.argv[2].split(), b"AC"):
            view = store.get(store.put(bytes([byte]) * (5 << 20)))
            if (os.fork() if kind == "fork" else {BARE_FORK}) == 0:
                os.read(0, 1)
                os.write(1, bytes(sorted(set(view))))
                os._exit(0)
            del view
        os.kill(os.getpid(), signal.SIGKILL)
    """
    cluster = start_cluster(1, store="32MiB")
    worker, here = start_worker(script, cluster.nodes[0].socket, forks), cluster.connect(0)
    worker.wait()
    for _ in range(20):
        here.free(here.put_many([b"B" * MIB] * 18))
    assert sorted(worker.communicate()[0]) == ["A", "C"]
    wait_until_empty(here)


def test_a_sweeper_ends_with_the_worker_that_forked(cluster, here, start_worker):
    node = cluster.nodes[0]
    worker = start_family(start_worker, node, here.put(b"A" * MIB), "releases")
    assert sweepers_of(node)
    ask(worker, "drop")
    worker.kill()
    wait_until(lambda: not sweepers_of(node), "it has ended")


def test_a_sweeper_that_waits_for_a_suspended_worker_ends_at_sigterm(start_cluster, start_worker):
    cluster = start_cluster(1)
    node = cluster.nodes[0]
    with cluster.connect(0) as here:
        worker = start_family(start_worker, node, here.put(b"A" * MIB), "releases")
    [sweeper] = sweepers_of(node)
    worker.send_signal(signal.SIGSTOP)
    node.kill()
    os.kill(sweeper, signal.SIGTERM)  # As systemd does, before it restarts the node.
    wait_until(lambda: not is_running(sweeper), "the sweeper has ended")


def test_a_dead_nodes_pages_are_freed_as_their_views_end(start_cluster, start_worker):
    cluster = start_cluster(1)
    node, here = cluster.nodes[0], cluster.connect(0)
    kept, *refs, others = here.put_many([b"A" * 10 * MIB] * 5)
    view, views = here.get(kept), here.get_many(refs)
    script = """
        view = plasmid.connect(sys.argv[1]).get(plasmid.Ref.parse(sys.argv[2]))
        print(); input()
    """
    other = start_worker(script, node.socket, others)
    other.stdout.readline()
    with store_file(node.pid).open("rb") as file:
        node.kill()
        wait_until(lambda: allocated(file.fileno()) <= 54 * MIB, "what nobody reads is freed")
        views.clear()
        wait_until(lambda: allocated(file.fileno()) <= 28 * MIB, "the ended views' pages are too")
        other.kill()
        wait_until(lambda: allocated(file.fileno()) <= 14 * MIB, "and a dead worker's")
    assert view == b"A" * 10 * MIB
