"""Pushes of detached objects whose owner has no heap to record more copies."""

import time
from functools import partial
from pathlib import Path

from test_heap_limits import confine, fill  # noqa: F401

import plasmid
from support import MIB, measures_memory, wait_until

# ruff: noqa: F811
pytestmark = measures_memory


def test_pushed_copies_that_their_owner_declines_stay_until_they_are_freed(confine):
    cluster = confine(0, store=8 * MIB, nodes=5)
    store, last = cluster.connect(), cluster.connect(4)
    refs = fill(store, detached=True)[:3000]
    for name in cluster.names[1:]:
        store.push(refs, name).wait()
    time.sleep(0.5)  # The owner has answered the report by then.
    wait_until(lambda: all(map(last.contains, refs)), "every pushed copy is there")
    store.free(refs)
    wait_until(lambda: last.stats()["store_used_bytes"] == 0, "the freed copies are gone")


def test_the_drain_of_their_holder_does_not_have_a_full_owner_record_them(confine):
    cluster = confine(0, store=8 * MIB, nodes=5)
    store = cluster.connect()
    refs = fill(store, detached=True)[:3000]
    for name in cluster.names[1:]:
        # A record has room for three, so the last report must not overtake theirs.
        if name == cluster.names[4]:
            wait_until(lambda: {*map(len, store.locations_many(refs))} == {4}, "three are recorded")
        store.push(refs, name).wait()
    cluster.connect(4).drain()
    assert not any(cluster.names[4] in store.locations(ref) for ref in refs[::100])


def test_their_holder_is_idle(confine):
    cluster = confine(16 * MIB, store=16 * MIB, nodes=5, timeout=2)
    store = cluster.connect()
    refs = fill(store, detached=True)

    def is_pushed(some: list, name: str) -> bool:
        try:
            store.push(some, name).wait()
        except plasmid.StoreFull:  # The reports of the push before may still take the heap's rest.
            return False
        return True

    for name in cluster.names[1:]:
        for first in range(0, len(refs), 3000):
            wait_until(partial(is_pushed, refs[first : first + 3000], name), "they are pushed")
    assert cluster.names[4] not in store.locations(refs[0])

    def nanoseconds_run() -> int:
        return int(Path(f"/proc/{cluster.nodes[4].pid}/schedstat").read_text().split()[0])

    def is_idle_for_a_timeout() -> bool:
        before = nanoseconds_run()
        time.sleep(2)
        return nanoseconds_run() - before < 200 * len(refs)  # To ask about each would take more.

    wait_until(is_idle_for_a_timeout, "the holder is idle")
