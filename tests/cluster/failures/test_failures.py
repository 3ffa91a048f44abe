"""Owners, holders and destinations that die, freeze or are cut off: the right error, in time."""

import signal
import time

import pytest

import plasmid
from faults import (
    LONG_TRANSFER,
    NODE_FAULTS,
    TIMEOUT,
    assert_not_held_up,
    raises_in_time,
    strike_process,
)
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    cache_on,
    demand_all_room,
    random_bytes,
    wait_until,
    wait_until_empty,
    wait_until_midway,
)

READER, OWNER, HOLDER, BYSTANDER = range(4)

FAILURES = [
    *(("owner", fault, HOLDER) for fault in ("killed", "frozen")),
    *(("owner", fault, OWNER) for fault in ("killed", "frozen")),
    *(("owner's node", fault, home) for fault in NODE_FAULTS for home in (HOLDER, OWNER)),
    *(("last holder", fault, HOLDER) for fault in NODE_FAULTS),
]
every_failure = pytest.mark.parametrize(
    ("victim", "fault", "home"),
    FAILURES,
    ids=[f"{v} {f}{', with the copy on its node' * (h == OWNER)}" for v, f, h in FAILURES],
)
both_moments = pytest.mark.parametrize("midway", [False, True], ids=["before", "midway"])


def strike(testbed, owner, victim: str, fault: str):
    if victim == "owner":
        return strike_process(owner, fault)
    return testbed.strike(HOLDER if victim == "last holder" else OWNER, fault)


def error_for(victim: str) -> type[plasmid.Error]:
    return plasmid.ObjectLost if victim == "last holder" else plasmid.OwnerDied


@both_moments
@every_failure
def test_a_failure_costs_its_readers_one_timeout_and_others_nothing(
    start_testbed, start_owner, background, victim, fault, home, midway
):
    testbed = start_testbed(4, fault)
    owner, [ref], [data] = start_owner(testbed.nodes[OWNER], testbed.nodes[home], LONG_TRANSFER)
    reader, bystander = testbed.connect(READER), testbed.connect(BYSTANDER)
    unrelated = bystander.put(unrelated_data := random_bytes(4 * MIB))
    testbed.slow_down(home)
    if midway:
        doomed = background(reader.get, ref)
        wait_until_midway(reader)

    recover = strike(testbed, owner, victim, fault)
    struck_at = time.monotonic()
    holder_is_struck = victim == "last holder" or (victim, home) == ("owner's node", OWNER)
    with raises_in_time(error_for(victim), testbed):
        if not midway:
            doomed = background(reader.get, ref)
        if holder_is_struck:
            testbed.speed_up(home)  # What it has already sent must not prolong its life.
        unaffected = background(reader.get, unrelated)
        assert_not_held_up(unaffected, testbed)
        doomed.result(PATIENCE_SECONDS)
    assert unaffected.result(PATIENCE_SECONDS) == unrelated_data
    assert not reader.contains(ref)

    if not holder_is_struck:
        testbed.speed_up(home)
    recover()
    if fault == "killed":
        # The first error can come early. Promise 3b lets a lease serve reads for a whole timeout.
        if victim != "last holder":
            time.sleep(max(0, struck_at + TIMEOUT - time.monotonic()))
        with raises_in_time(error_for(victim), testbed):
            reader.get(ref, timeout=PATIENCE_SECONDS)
    else:
        assert reader.get(ref) == data
    del unaffected
    owner.kill()
    bystander.close()
    wait_until_empty(*map(testbed.connect, range(4)))


@every_failure
def test_a_gather_gives_what_it_can_and_an_error_for_the_rest(
    start_testbed, start_owner, victim, fault, home
):
    """A timeout after its owner's failure, not even a cached copy is served."""
    testbed = start_testbed(4, fault)
    sizes = [KIB, *range(2 * KIB, 200 * KIB, KIB)]
    owner, refs, buffers = start_owner(testbed.nodes[OWNER], testbed.nodes[home], *sizes)
    reader = testbed.connect(READER)
    unrelated = testbed.connect(BYSTANDER).put(b"unrelated")
    assert reader.get(refs[0]) == buffers[0]

    recover = strike(testbed, owner, victim, fault)
    time.sleep(TIMEOUT)
    with raises_in_time(error_for(victim), testbed) as raised:
        reader.get_many([*refs, unrelated], timeout=PATIENCE_SECONDS)
    cached, *lost, last = raised.value.results
    assert cached == buffers[0] if victim == "last holder" else type(cached) is plasmid.OwnerDied
    assert set(map(type, lost)) == {error_for(victim)}
    assert last == b"unrelated"

    if fault != "killed":
        recover()
        assert reader.get_many(refs) == buffers


def test_a_silent_holder_whose_connection_then_breaks_gets_no_new_time(start_testbed, background):
    testbed = start_testbed(3)
    reader, owner = testbed.connect(READER), testbed.connect(OWNER)
    [ref] = owner.scatter([b"out of reach"], [testbed.nodes[HOLDER].name])
    testbed.strike(HOLDER, "frozen")
    with raises_in_time(plasmid.ObjectLost, testbed):
        doomed = background(reader.get, ref)
        time.sleep(0.35 * TIMEOUT)  # Just short of the point where it would become suspect.
        testbed.relays.break_connections()
        doomed.result(PATIENCE_SECONDS)


@both_moments
@pytest.mark.parametrize("fault", NODE_FAULTS)
def test_another_holder_takes_over(start_testbed, background, fault, midway):
    testbed = start_testbed(4, fault)
    reader, owner, spare = map(testbed.connect, (READER, OWNER, BYSTANDER))
    buffers = [random_bytes(LONG_TRANSFER), *(random_bytes(100 * KIB) for _ in range(100))]
    refs = owner.scatter(buffers, [testbed.nodes[HOLDER].name] * len(buffers))
    cache_on(spare, *refs)
    testbed.slow_down(HOLDER)
    if midway:
        gather = background(reader.get_many, refs)
        wait_until_midway(reader)
    testbed.strike(HOLDER, fault)
    assert (gather.result(PATIENCE_SECONDS) if midway else reader.get_many(refs)) == buffers


@both_moments
@pytest.mark.parametrize("fault", NODE_FAULTS)
@pytest.mark.parametrize("how", ["push", "scatter"])
def test_sending_to_a_failed_node_fails_in_time_and_delays_no_other(
    start_testbed, background, how, fault, midway
):
    testbed = start_testbed(3, fault)
    sender, destination, other = map(testbed.connect, range(3))
    buffers = [random_bytes(MIB) for _ in range(24)]  # More than a scatter stages at once.
    refs = sender.put_many(buffers)

    def send() -> list[plasmid.Ref]:
        if how == "scatter":
            return sender.scatter(buffers, [destination.node] * len(buffers))
        sender.push(refs, destination.node).wait()
        return refs

    testbed.slow_down(0)
    if midway:
        doomed = background(send)
        wait_until_midway(destination)
    recover = testbed.strike(1, fault)
    with raises_in_time(plasmid.NodeUnreachable, testbed):
        if not midway:
            doomed = background(send)
        testbed.speed_up(0)
        unaffected = sender.push(refs[-1], other.node)
        assert_not_held_up(background(unaffected.wait, PATIENCE_SECONDS), testbed)
        doomed.result(PATIENCE_SECONDS)
    unaffected.wait(PATIENCE_SECONDS)

    recover()
    arrived, destination = send(), testbed.connect(1)
    assert all(map(destination.contains, arrived))
    assert destination.get_many(arrived) == buffers
    sender.close()
    wait_until_empty(destination, other, testbed.connect(0))


def test_a_scatter_from_a_nearly_full_store_waits_for_a_failed_node_only_once(start_testbed):
    testbed = start_testbed(3)
    sender, healthy = testbed.connect(0), testbed.connect(2)
    sender.put(bytes(58 * MIB))
    testbed.strike(1, "frozen")
    with raises_in_time(plasmid.NodeUnreachable, testbed) as raised:
        sender.scatter([bytes(MIB)] * 24, [testbed.nodes[1].name, healthy.node] * 12)
    assert healthy.get_many(raised.value.results[1::2]) == [bytes(MIB)] * 12


def test_a_long_scatter_waits_one_timeout_for_all_its_failed_nodes(start_testbed):
    testbed = start_testbed(4)
    sender = testbed.connect(0)
    for victim in (1, 2, 3):
        testbed.strike(victim, "frozen")
    with raises_in_time(plasmid.NodeUnreachable, testbed):
        sender.scatter([bytes(MIB)] * 72, [node.name for node in testbed.nodes[1:]] * 24)


def test_a_long_scatter_waits_one_timeout_for_its_own_node(start_testbed, background):
    testbed = start_testbed(3, full_timeout="60s")
    sender, observer, hoarder = testbed.connect(0), testbed.connect(0), testbed.connect(1)
    # Behind a primary, the call would wait for its booking and send no batch.
    _view = hoarder.get(testbed.connect(2).put(bytes(60 * MIB)))
    call = background(sender.scatter, [bytes(4 * MIB)] * 4, [hoarder.node] * 4)
    wait_until(lambda: observer.stats()["queued_pushes"] >= 3, "several batches wait for room")
    testbed.strike(0, "frozen")
    with raises_in_time(plasmid.NodeUnreachable, testbed):
        call.result()


@pytest.mark.parametrize("victim", [1, 2], ids=["owner", "holder"])
@pytest.mark.parametrize("call", ["get", "stream", "scatter"])
def test_a_call_that_waits_for_room_hears_of_a_failure_in_time(start_testbed, call, victim):
    testbed = start_testbed(3, full_timeout="60s")
    store, owner = testbed.connect(0), testbed.connect(1)
    refs = owner.scatter([bytes(8 * MIB)] * 3, [testbed.nodes[2].name] * 3)
    store.put(bytes(60 * MIB))
    calls = {
        "get": lambda: store.get_many(refs),
        "stream": lambda: read_to_the_end(store.stream(refs)),
        "scatter": lambda: store.scatter([bytes(8 * MIB)], [testbed.nodes[victim].name]),
    }
    lost = plasmid.OwnerDied if victim == 1 else plasmid.ObjectLost
    testbed.strike(victim, "frozen")
    with raises_in_time(plasmid.NodeUnreachable if call == "scatter" else lost, testbed):
        calls[call]()


def read_to_the_end(stream) -> None:
    """Raises the last error, if there was any."""
    errors = []
    while True:
        try:
            next(stream)
        except plasmid.Error as error:
            errors.append(error)
        except StopIteration:
            break
    if errors:
        raise errors[-1]


@pytest.mark.parametrize("fault", ["killed", "frozen"])
@pytest.mark.parametrize("call", ["put", "get", "free", "push", "stats"])
def test_a_workers_own_node_failing_is_not_taken_for_an_owners_death(start_testbed, fault, call):
    testbed = start_testbed(2)
    store, other = testbed.connect(0), testbed.connect(1)
    ref = other.put(b"alive and well")
    calls = {
        "put": lambda: store.put_many([bytes(MIB)] * 20),
        "get": lambda: store.get(ref),
        "free": lambda: store.free(ref),
        "push": lambda: store.push(ref, other.node).wait(),
        "stats": store.stats,
    }
    recover = testbed.strike(0, fault)
    with raises_in_time(plasmid.NodeUnreachable, testbed):
        calls[call]()
    recover()
    if fault == "frozen":
        assert store.get(store.put(b"back")) == b"back"


def test_a_node_that_shuts_down_is_not_taken_for_an_owners_death(start_testbed, background):
    testbed = start_testbed(2)
    reader, ref = testbed.connect(0), testbed.connect(1).put(bytes(LONG_TRANSFER))
    testbed.slow_down(1)
    waiting = background(reader.get, ref)
    wait_until_midway(reader)
    testbed.nodes[0].process.send_signal(signal.SIGINT)
    testbed.nodes[0].process.wait()
    assert type(waiting.exception(PATIENCE_SECONDS)) is plasmid.NodeUnreachable


@pytest.mark.parametrize("fault", ["frozen", "cut"])
def test_a_free_reaches_a_holder_that_missed_it(start_testbed, fault):
    testbed = start_testbed(2)
    owner, holder = testbed.connect(0), testbed.connect(1)
    [primary], cached = owner.scatter([b"primary"], [holder.node]), owner.put(b"cached")
    holder.get(cached)
    recover = testbed.strike(1, fault)
    owner.free([primary, cached])
    time.sleep(TIMEOUT)
    testbed.relays.break_connections()  # With all that was on its way.
    recover()
    for ref in (primary, cached):
        with pytest.raises(plasmid.ObjectFreed):
            holder.get(ref)
    wait_until_empty(owner, holder)


@pytest.mark.parametrize("victim", ["owner", "owner's node"])
def test_a_silent_owners_copies_last_until_the_orphan_time(start_testbed, start_owner, victim):
    orphan_time = 3 * TIMEOUT
    testbed = start_testbed(3, orphan_time=orphan_time, store="4MiB", full_timeout=32)
    owner, [ref], _ = start_owner(testbed.nodes[OWNER], testbed.nodes[HOLDER], MIB)
    reader, holder = testbed.connect(READER), testbed.connect(HOLDER)
    reader.get(ref)
    silent_since = time.monotonic()
    recover = strike(testbed, owner, victim, "frozen")
    demand_all_room(holder)
    assert time.monotonic() - silent_since >= orphan_time - TIMEOUT / 20
    demand_all_room(reader)
    wait_until_empty(reader, holder)
    recover()
    with raises_in_time(plasmid.ObjectLost, testbed):
        reader.get(ref)


def test_an_idle_owner_is_no_orphan_nor_is_one_whose_holder_slept(start_testbed):
    testbed = start_testbed(3, orphan_time=TIMEOUT)
    owner = testbed.connect(0)
    refs = owner.scatter([b"own", b"awake", b"asleep"], [node.name for node in testbed.nodes])
    thaw = testbed.strike(2, "frozen")
    time.sleep(3 * TIMEOUT)
    thaw()
    assert owner.get_many(refs) == [b"own", b"awake", b"asleep"]


def test_an_owner_is_proved_dead_by_a_new_node_at_its_address(start_testbed):
    testbed = start_testbed(2)
    holder = testbed.connect(1)
    [old] = testbed.connect(0).scatter([b"old life"], [holder.node])
    testbed.nodes[0].restart()
    new = testbed.connect(0).put(b"new life")
    wait_until_empty(holder)
    with pytest.raises(plasmid.OwnerDied) as raised:
        holder.get_many([old, new])
    assert raised.value.results[1] == b"new life"
