"""A job's object needs one copy that can be reached, and nothing else."""

import pytest

import plasmid
from benchmarks import bench, needs_root
from faults import NODE_FAULTS, raises_in_time
from support import MIB, frozen, pattern, wait_until

BUFFERS = [b"", pattern(1, 1000), pattern(2, 3 * MIB)]


def test_a_reader_turns_to_the_second_holder_without_a_timeout_or_a_steward(cluster, here):
    refs = here.put_many(BUFFERS, job=here.job("reads"))
    with frozen(cluster.nodes[0]):
        for reader in map(cluster.connect, (1, 2)):
            assert [reader.get(ref, timeout=20) for ref in reversed(refs)] == BUFFERS[::-1]


def test_objects_that_share_a_swarm_turn_to_their_second_holders_too(cluster, here):
    buffers = [pattern(seed, 20_000) for seed in range(500)]
    refs = here.put_many(buffers, job=here.job("reads"))
    with frozen(cluster.nodes[0]):
        for reader in map(cluster.connect, (1, 2)):
            assert reader.get_many(refs, timeout=20) == buffers


@pytest.mark.parametrize("fault", NODE_FAULTS)
def test_one_copy_serves_without_its_maker_and_a_loss_is_heard_in_time(start_testbed, fault):
    testbed = start_testbed(4, fault)
    maker, reader = testbed.connect(0), testbed.connect(2)
    job = maker.job("reads", copies=1, detached=True)
    kept = maker.scatter(BUFFERS, [testbed.nodes[1].name] * len(BUFFERS), job=job)
    lost = maker.put_many(BUFFERS, job=job)
    testbed.strike(0, fault)
    with raises_in_time(plasmid.ObjectLost, testbed) as raised:
        reader.get_many(kept + lost)
    assert raised.value.results[: len(kept)] == BUFFERS
    assert all(isinstance(error, plasmid.ObjectLost) for error in raised.value.results[len(kept) :])
    assert dict(testbed.connect(3).stream(kept)) == dict(zip(kept, BUFFERS, strict=True))


def test_a_copy_that_no_ref_names_is_found_once_its_steward_has_died(start_testbed):
    testbed = start_testbed(4, "killed")
    maker = testbed.connect(0)
    refs = maker.put_many(BUFFERS, job=maker.job("reads", copies=1, detached=True))
    views = testbed.connect(1).get_many(refs)
    testbed.strike(0, "killed")
    assert testbed.connect(2).get_many(refs) == views


@needs_root
@pytest.mark.parametrize("variant", ["silent", "notice"])
def test_no_surviving_task_fails_in_a_small_wave(variant):
    small = "--nodes 8 --workers 1 --scale 0.1 --pace 0.3 --runs 1 --timeout 3s"
    figures = bench(f"wave --variant {variant} {small}")[variant]["worst"]
    assert figures["surviving_tasks"] == 5
    assert (figures["unread_objects"], figures["calm_unread_objects"]) == (0, 0)


def test_a_wave_loses_only_the_objects_whose_every_copy_it_took(start_testbed):
    testbed = start_testbed(10, "killed")
    maker = testbed.connect(0)
    wait_until(lambda: len(maker.nodes()) == 10, "all have joined")
    buffers = [pattern(seed, 1000) for seed in range(400)]
    homes = [node.name for node in testbed.nodes] * 40
    refs = maker.scatter(buffers, homes, job=maker.job("wave", detached=True))
    dead = set(maker.locations(refs[0]))  # The steward, and one of its partners.
    reader = testbed.connect(next(i for i, home in enumerate(homes) if home not in dead))
    doomed = [set(holders) <= dead for holders in maker.locations_many(refs)]
    for strike in "freeze", "kill":  # No repair must fit between the two deaths.
        for name in dead:
            getattr(testbed.nodes[homes.index(name)], strike)()
    with raises_in_time(plasmid.ObjectLost, testbed) as raised:
        reader.get_many(refs)
    for result, buffer, is_doomed in zip(raised.value.results, buffers, doomed, strict=True):
        assert isinstance(result, plasmid.ObjectLost) if is_doomed else result == buffer
