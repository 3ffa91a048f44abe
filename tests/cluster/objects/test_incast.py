"""A gather from 80 nodes, through a port of 100 Mbit/s that buffers 16 packets."""

import contextlib

import pytest

from faults import TIMEOUT, NamespacedTestbed

SENDERS = 80


@pytest.mark.soak  # It takes 81 nodes and 45 s.
def test_a_gather_through_a_shallow_switch_gives_no_error(start_cluster):
    cluster = start_cluster(1 + SENDERS, store="24MiB", timeout=TIMEOUT)
    cluster.nodes[0].command.remove("--store=24MiB")
    cluster.nodes[0].command.append("--store=256MiB")
    with contextlib.ExitStack() as cleanup:
        testbed = NamespacedTestbed(cluster, cleanup)
        rate = "qdisc add dev port0 root handle 1: tbf rate 100mbit burst 10k limit 1m"
        testbed._network._switch.run("tc", [rate, "qdisc add dev port0 parent 1:1 pfifo limit 16"])
        reader, *owners = map(cluster.connect, range(1 + SENDERS))
        for _ in range(3):
            refs = [ref for owner in owners for ref in owner.put_many([b"a" * 200_000] * 10)]
            reader.get_many(refs, timeout=25)
            reader.free(refs)
