"""A stream that finds a damaged copy gets it again within the stream's own timeout."""

import time

import pytest

import plasmid
from support import KIB, cache_on, flip_bit, frozen, random_bytes

TIMEOUT = 2


def test_a_damaged_copy_in_a_stream_starts_no_new_timeout(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    here, there = cluster.connect(0), cluster.connect(1)
    ref = there.put(data := random_bytes(4 * KIB))
    cache_on(here, ref)
    flip_bit(cluster.nodes[0], data, 100)
    with frozen(cluster.nodes[1]):
        stream = here.stream([ref])
        time.sleep(1.25 * TIMEOUT)
        began = time.monotonic()
        with pytest.raises(plasmid.OwnerDied):
            next(stream)
        assert time.monotonic() - began < 0.75 * TIMEOUT  # A new timeout would take 0.9 of it.


def test_an_old_stream_replaces_a_damaged_copy(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    here, there = cluster.connect(0), cluster.connect(1)
    ref = there.put(data := random_bytes(4 * KIB))
    cache_on(here, ref)
    flip_bit(cluster.nodes[0], data, 100)
    stream = here.stream([ref])
    time.sleep(1.25 * TIMEOUT)
    assert next(stream)[1] == data
