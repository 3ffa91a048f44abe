"""A job has no object of a put whose worker ended before the put did."""

import subprocess
import sys

import pytest

from support import frozen, wait_until

PRODUCER = """
import sys, plasmid
store = plasmid.connect(sys.argv[1])
[job] = store.jobs()
store.scatter([b"saved"], [sys.argv[2]], job=job)
store.put(b"saved", job=job)
print(flush=True)
input()
store.scatter([b"unfinished"] * 2, sys.argv[2:], job=job)
"""


@pytest.mark.parametrize(("copies", "homes"), [(1, (1, 2)), (3, (1, 1))])
def test_a_killed_worker_leaves_only_what_it_had_saved(start_cluster, copies, homes):
    cluster = start_cluster(3, timeout="1m")
    stores = [cluster.connect(index) for index in range(3)]
    job = stores[1].job("results", copies=copies)
    arguments = [cluster.nodes[0].socket, *(cluster.names[index] for index in homes)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([sys.executable, "-c", PRODUCER, *arguments], **pipes) as producer:
        producer.stdout.readline()
        before = stores[1].stats()["objects"]
        with frozen(cluster.nodes[2]):
            producer.stdin.write(b"\n")
            wait_until(lambda: stores[1].stats()["objects"] > before, "a copy has arrived")
            producer.kill()
            wait_until(lambda: stores[0].stats()["workers"] == 1, "its node has noticed")

    def count_copies():
        return sum(store.stats()["objects"] for store in stores)

    wait_until(lambda: count_copies() == 2 * copies, "the rest has gone")
    assert stores[1].get_many(stores[1].refs(job)) == [b"saved"] * 2
