"""Pings and pongs wait behind a worker's requests, and a busy node takes long to read those."""

import time

import pytest

import plasmid
from faults import TIMEOUT, raises_in_time, strike_process
from support import IS_SANITIZED, build_preload, frozen, restart_under

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be loaded first")

MANY = 200_000  # So many refs take the slow node longer than a timeout to read.


@pytest.fixture
def busy(start_cluster, scratch):
    cluster = start_cluster(2, timeout=TIMEOUT)
    library = build_preload("slow_reads.cc", scratch)
    restart_under(cluster.nodes[0], "env", f"LD_PRELOAD={library}")
    return cluster


def test_a_node_that_is_still_reading_a_request_is_not_silent(busy):
    here = busy.connect(0)
    assert next(here.stream([here.put(b"near")] * MANY))[1] == b"near"


@pytest.mark.parametrize("reader", [0, 1])
def test_an_owner_whose_pong_waits_behind_its_requests_is_not_dead(busy, reader):
    owner, other = busy.connect(0), busy.connect(reader)
    ref = owner.put(b"near")
    time.sleep(TIMEOUT)  # Until its lease has run out.
    stream = owner.stream([ref] * MANY)
    assert other.get(ref) == b"near"
    assert next(stream)[1] == b"near"


def test_a_node_that_freezes_within_a_request_is_silent_in_time(busy):
    here = busy.connect(0)
    stream = here.stream([here.put(b"near")] * MANY)
    with frozen(busy.nodes[0]), raises_in_time(plasmid.NodeUnreachable, busy):
        next(stream)


def test_an_owner_that_freezes_within_a_request_is_dead_in_time(busy, start_worker):
    script = """
        import time
        store = plasmid.connect(sys.argv[1])
        ref = store.put(b"near")
        time.sleep(int(sys.argv[3]))
        stream = store.stream([ref] * int(sys.argv[2]))
        print(ref, flush=True)
        input()
    """
    there, owner = busy.connect(1), start_worker(script, busy.nodes[0].socket, MANY, TIMEOUT)
    ref = plasmid.Ref.parse(owner.stdout.readline().strip())
    thaw = strike_process(owner, "frozen")
    try:
        with raises_in_time(plasmid.OwnerDied, busy):
            there.get(ref)
    finally:
        thaw()
