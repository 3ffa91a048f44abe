"""Small objects travel with their offers, but only as far as the receiver's budget allows."""

import os
from concurrent.futures import ThreadPoolExecutor

from support import KIB, MIB, frozen, total_of, wait_until


def test_senders_together_send_a_frozen_home_at_most_a_quarter_of_its_budget(start_cluster):
    cluster = start_cluster(9, store="64MiB", inflight="2MiB", timeout="10m")
    home, *senders = map(cluster.connect, range(9))
    for sender in senders:
        sender.scatter([b"earns credit, while there is any"], [home.node])
    before = total_of("sent_bytes", senders)
    values = [os.urandom(100 * KIB) for _ in senders]

    with ThreadPoolExecutor(len(senders)) as pool, frozen(cluster.nodes[0]):
        calls = [
            pool.submit(sender.scatter, [value], [home.node])
            for sender, value in zip(senders, values, strict=True)
        ]
        wait_until(lambda: total_of("queued_pushes", senders) == len(senders), "all have offered")
        wait_until(lambda: total_of("sent_bytes", senders) > before, "bytes go with an offer")
        assert total_of("sent_bytes", senders) - before <= MIB // 2

    assert home.get_many([call.result()[0] for call in calls]) == values
    wait_until(lambda: total_of("inflight_bytes", [home, *senders]) == 0, "all is delivered")
