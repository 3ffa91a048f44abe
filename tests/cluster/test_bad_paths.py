"""Paths on which a peer answers probes, although its usual connection does not work."""

import os
import threading

from support import KIB


def test_a_connection_that_stalls_in_a_proxy_is_replaced(start_testbed):
    testbed = start_testbed(2, timeout=3)
    holder, reader = map(testbed.connect, range(2))
    data = os.urandom(2 * KIB)
    ref = holder.put(data)
    stalled, over = threading.Event(), threading.Event()

    def stall_once(chunk: bytes, _offset: int) -> bytes:
        if len(chunk) > KIB and not stalled.is_set():
            stalled.set()
            over.wait()
        return chunk

    testbed.wires[0][1].tamper = stall_once
    try:
        assert reader.get(ref, timeout=30) == data
    finally:
        over.set()
    assert stalled.is_set()
