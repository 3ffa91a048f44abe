"""A home that restarts during a scatter."""

import os
import signal

from support import PATIENCE_SECONDS, frozen, wait_until


def test_a_scatter_outlasts_the_restart_of_a_home_that_had_its_object(start_cluster, start_worker):
    cluster = start_cluster(4, timeout=10 * PATIENCE_SECONDS)
    script = """
        store = plasmid.connect(sys.argv[1])
        print(); input()
        refs = store.scatter([b"a", b"b"], sys.argv[2:], detached=True, copies=2)
        print(*map(bytes, store.get_many(refs)))
    """
    worker = start_worker(script, cluster.nodes[0].socket, *cluster.names[1:3])
    worker.stdout.readline()
    with cluster.connect(1) as home, frozen(cluster.nodes[2]):  # That holds up the second copies.
        print(file=worker.stdin, flush=True)
        wait_until(lambda: home.stats()["objects"], "the home has its object")
        worker.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, worker.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    cluster.nodes[1].restart()
    other = cluster.connect(0)
    other.push([other.put(b"x")], cluster.names[1]).wait()
    worker.send_signal(signal.SIGCONT)
    assert worker.communicate(timeout=PATIENCE_SECONDS) == ("b'a' b'b'\n", "")
