"""Links that lose many of their packets."""

import os
from functools import partial

import pytest

from support import in_parallel

PAIRS = 10


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/transfer-lossy-get-counts-as-a-stall.md")
def test_gets_outlast_the_loss_of_many_large_packets(start_testbed):
    testbed = start_testbed(2 * PAIRS, "blackholed", timeout=1, store="16MiB", inflight="4MiB")
    testbed.lose_large_packets(percent=40)
    stores = list(map(testbed.connect, range(2 * PAIRS)))
    refs = [holder.put(os.urandom(120_000)) for holder in stores[:PAIRS]]
    in_parallel(*(partial(each.get, ref) for each, ref in zip(stores[PAIRS:], refs, strict=True)))
