"""Delays that must cost time and nothing else."""

import time

import pytest

import plasmid
from faults import LONG_TRANSFER, NODE_FAULTS, SLOW_BYTES_A_SECOND, TIMEOUT
from relay import ANSWER_BYTES, Wire, split_name
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    random_buffers,
    random_bytes,
    wait_until,
    wait_until_midway,
)


@pytest.mark.parametrize("how", ["get", "push", "scatter"])
def test_a_transfer_may_wait_ten_timeouts_for_the_budget(start_testbed, how):
    testbed = start_testbed(2, inflight="1MiB")
    sender, receiver = testbed.connect(0), testbed.connect(1)
    size = 200 * KIB
    buffers = [random_bytes(size) for _ in range(10 * TIMEOUT * SLOW_BYTES_A_SECOND // size + 10)]
    testbed.slow_down(0)
    start = time.monotonic()
    refs = sender.scatter(buffers, [(receiver if how == "scatter" else sender).node] * len(buffers))
    if how == "push":
        sender.push(refs, receiver.node).wait()
    assert receiver.get_many(refs) == buffers
    assert time.monotonic() - start > 10 * TIMEOUT
    assert max(store.stats()["inflight_peak_bytes"] for store in (sender, receiver)) <= MIB


@pytest.mark.parametrize("size", [250 * KIB, 12 * MIB])
def test_an_owner_whose_answers_queue_behind_payload_is_alive(start_testbed, size):
    testbed = start_testbed(2)
    buffers = [random_bytes(size) for _ in range(12 * MIB // size)]
    refs = testbed.connect(0).put_many(buffers)
    testbed.slow_down(0)
    assert testbed.connect(1).get_many(refs) == buffers


def test_an_owner_answers_while_its_interpreter_is_busy(start_testbed, start_owner):
    testbed = start_testbed(3)
    owner, refs, buffers = start_owner(testbed.nodes[0], testbed.nodes[1], KIB, MIB, 2 * MIB)
    reader = testbed.connect(2)
    # Calls through PyDLL keep the GIL.
    print("import ctypes; print(); ctypes.PyDLL(None).pause()", file=owner.stdin, flush=True)
    owner.stdout.readline()
    time.sleep(2 * TIMEOUT)  # Every lease runs out.
    assert reader.get_many(refs) == buffers
    wait_until(lambda: reader.node in reader.locations(refs[0]), "the owner has recorded the copy")
    reader.free(refs)
    assert owner.poll() is None


@pytest.mark.parametrize("fault", NODE_FAULTS[1:])
@pytest.mark.parametrize("victim", range(3), ids=["reader", "owner", "holder"])
def test_a_pause_shorter_than_half_the_timeout_gives_no_error(
    start_testbed, background, victim, fault
):
    timeout = 2 * TIMEOUT
    testbed = start_testbed(3, fault, timeout=timeout)
    reader, owner, holder = map(testbed.connect, range(3))
    buffers = [random_bytes(LONG_TRANSFER), *random_buffers(200)]
    fetched, pushed = (owner.scatter(buffers, [holder.node] * len(buffers)) for _ in range(2))
    testbed.slow_down(2)
    gather, push = background(reader.get_many, fetched), holder.push(pushed, reader.node)
    wait_until_midway(reader)
    recover = testbed.strike(victim, fault)
    time.sleep(0.45 * timeout)
    recover()
    testbed.speed_up(2)
    assert gather.result(PATIENCE_SECONDS) == buffers
    push.wait()


def test_connections_that_keep_breaking_give_no_error(start_testbed, background):
    testbed = start_testbed(3)
    reader, owner, holder = map(testbed.connect, range(3))
    buffers = [random_bytes(6 * MIB), *random_buffers(200)]
    testbed.slow_down(1)
    testbed.slow_down(2)
    work = background(lambda: reader.get_many(owner.scatter(buffers, [holder.node] * len(buffers))))
    while not work.done():
        testbed.relays.break_connections()
        time.sleep(TIMEOUT / 4)
    assert work.result() == buffers


def _break_each_connection(wire: Wire, after_bytes: int) -> None:
    def deliver(chunk: bytes, offset: int) -> bytes:
        if offset > after_bytes:
            raise ConnectionResetError
        return chunk

    wire.tamper = deliver


@pytest.mark.parametrize("sender", range(2))
def test_a_scatter_that_makes_progress_outlasts_any_number_of_breaks(start_testbed, sender):
    testbed = start_testbed(2)
    source, target = testbed.connect(sender), testbed.connect(1 - sender)
    wire = testbed.wires[sender][1 - sender]
    _break_each_connection(wire, after_bytes=400 * KIB)
    buffer = random_bytes(48 * MIB)
    assert target.get_many(source.scatter([buffer], [target.node])) == [buffer]
    assert len(wire.streams) > 100


@pytest.mark.parametrize("size", [48 * MIB, 24 * KIB])
def test_a_get_that_makes_progress_outlasts_any_number_of_breaks(start_testbed, size):
    testbed = start_testbed(2)
    buffers = [random_bytes(size) for _ in range(48 * MIB // size)]
    refs = testbed.connect(0).put_many(buffers)
    wire = testbed.wires[0][1]
    _break_each_connection(wire, after_bytes=400 * KIB)
    assert testbed.connect(1).get_many(refs) == buffers
    assert len(wire.streams) > 100


def test_the_higher_address_dials_once_a_tick_while_connections_break_at_once(start_testbed):
    testbed = start_testbed(2)
    lower, higher = sorted(range(2), key=lambda index: split_name(testbed.nodes[index].name))
    ref = testbed.connect(lower).put(b"x")
    wire = testbed.wires[lower][higher]
    _break_each_connection(wire, after_bytes=ANSWER_BYTES - 1)
    start = time.monotonic()
    with pytest.raises(plasmid.OwnerDied):
        testbed.connect(higher).get(ref)
    ticks = (time.monotonic() - start) / TIMEOUT * 20
    assert len(wire.streams) <= 4 * ticks  # There are two links, and each dial may be hedged.
