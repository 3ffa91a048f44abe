"""In a run of small calls, a worker and its node pass messages through memory that they share."""

import signal
from concurrent.futures import ThreadPoolExecutor

from support import KIB, frozen, random_buffers, wait_until, wait_until_empty

READER = """
    store = plasmid.connect(sys.argv[1])
    buffers = [os.urandom(size) for size in range(100)]
    refs = store.put_many(buffers)
    while True:
        assert list(map(store.get, refs)) == buffers
        print(flush=True)
"""


def test_short_and_long_messages_keep_their_order(here):
    def work(_):
        buffers = random_buffers(300, KIB)
        refs = here.put_many(buffers)
        for count in [1, 20, 300] * 20:
            assert list(map(here.get, refs[:50])) == buffers[:50]
            assert here.get_many(refs[:count]) == buffers[:count]
        here.free(refs)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(work, range(3)))
    wait_until_empty(here)


def test_a_run_goes_on_after_either_end_was_frozen_and_leaves_nothing_when_killed(
    cluster, here, start_worker
):
    worker = start_worker(READER, cluster.nodes[0].socket)
    ref = here.put(b"meanwhile")
    for _ in range(20):
        assert all(worker.stdout.readline() for _ in range(5))
        worker.send_signal(signal.SIGSTOP)
        assert here.get(ref) == b"meanwhile"
        with frozen(cluster.nodes[0]):
            worker.send_signal(signal.SIGCONT)
    assert worker.poll() is None
    worker.kill()
    here.free(ref)
    wait_until_empty(here)


def test_a_node_falls_asleep_after_a_run(cluster, here):
    ref = here.put(b"again")
    for _ in range(1000):
        here.get(ref)
    with open(f"/proc/{cluster.nodes[0].pid}/stat") as stat:
        wait_until(lambda: stat.seek(0) == 0 and stat.read().split()[2] == "S", "it sleeps")
