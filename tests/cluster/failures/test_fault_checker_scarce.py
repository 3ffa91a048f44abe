"""As test_fault_checker.py, for rounds with full stores, drains and damage."""

import pytest

from fault_record import CRC, HOME, OTHER, OWNER, READER, Stories, broken
from plasmid_bench.faults.plan import QUOTA_BYTES
from plasmid_bench.faults.verdict import Promise

story = Stories()


@story(Promise.VIEWS, True, False)
def a_view_that_changes_with_the_spill_file(record, in_memory):
    record.flip(READER, 3, in_memory=in_memory)
    record.add("views", worker=str(READER), at=4, sums={"a": CRC + 1})


@story(Promise.OWNER_DEADLINE, 11.9, 12.1)
def a_late_report_to_a_stream_larger_than_the_store(record, end):
    record.fault("freeze node", OWNER, 10, 20)
    record.get(9, end, "OwnerDied", stepwise=True)


@story(Promise.JUSTIFIED, HOME, OTHER)
def an_adoption_that_fails_for_damage_to_another_copy(record, damaged):
    record.flip(damaged, 3)
    facts = {"to": [READER], "sums": [CRC], "sizes": [9], "source": "a"}
    record.call(READER, "adopt", "c", 4, 4.1, ["ObjectCorrupt"], **facts)


@story(Promise.DAMAGE, READER, HOME)
def damage_that_reaches_another_node(record, damaged):
    record.flip(damaged, 3.5)
    record.get(3, 4, CRC + 1)


@story(Promise.DAMAGE, 3.5, 2)
def damage_that_a_local_read_misses(record, flipped):
    record.flip(READER, flipped)
    record.get(3, 4, CRC + 1)


@story(Promise.DAMAGE, True, False)
def damage_that_comes_out_of_the_spill_file(record, in_memory):
    record.flip(READER, 3.5, in_memory=in_memory)
    record.get(3, 4, CRC + 1)


@story(Promise.JUSTIFIED, "a", "b")
def corrupt_for_damage_to_another_object(record, damaged):
    record.flip(HOME, 2, damaged)
    record.get(3, 4, "ObjectCorrupt")


@story(Promise.JUSTIFIED, "ObjectCorrupt", "ObjectLost")
def the_wrong_error_for_damage(record, error):
    record.flip(HOME, 2)
    record.get(3, 4, error)


@story(Promise.JUSTIFIED, [HOME, OTHER], [HOME])
def corrupt_although_one_of_two_copies_is_sound(record, damaged):
    record.save("c", copies=2)
    for host in damaged:
        record.flip(host, 3, "c")
    record.get(4, 5, "ObjectCorrupt", name="c")


@story(Promise.JUSTIFIED, "failed drain", "drain")
def lost_with_a_drained_node(record, drain):
    record.fault(drain, HOME, 9, 11)
    record.fault("kill node", HOME, 10, 11)
    record.get(10.5, 10.6, "ObjectLost")


@story(Promise.DRAINING, "NodeUnreachable", 9)
def a_primary_on_a_drained_node(record, result):
    record.fault("drain", HOME, 9, 11)
    record.save("c", at=10, result=result)


@story(Promise.DRAINING, True, False)
def a_scatter_from_a_drained_node(record, detached):
    record.fault("drain", OWNER, 9, 11)
    record.save("c", at=10, detached=detached)


@story(Promise.JUSTIFIED, False, True)
def a_scatter_that_a_drained_node_refuses(record, detached):
    record.fault("drain", OWNER, 9, 11)
    record.save("c", at=10, detached=detached, result="NodeUnreachable")


@story(Promise.DRAINING, OWNER, HOME)
def a_detached_primary_on_a_drained_node(record, drained):
    record.fault("drain", drained, 9, 11)
    record.save("c", at=10, detached=True)


@story(Promise.DRAINING, READER, HOME)
def a_jobs_scatter_that_names_a_drained_node(record, home):
    record.fault("drain", HOME, 9, 11)
    record.save("c", at=10, detached=True, homes=[home])


@story(Promise.DRAINING, HOME, OWNER)
def a_drained_node_as_its_own_scatters_last_resort(record, named):
    record.fault("drain", OWNER, 9, 11)
    record.fault("freeze node", HOME, 9, 11)
    record.save("c", at=10, detached=True, home=named, homes=[OWNER])


@story(Promise.HOME, True, False)
def a_scatter_that_passes_over_a_node(record, detached):
    record.fault("drain", HOME, 9, 11)
    record.save("c", at=10, detached=detached, homes=[READER])


@story(Promise.HOME, HOME, OTHER)
def a_jobs_scatter_that_passes_over_a_sound_node(record, frozen):
    record.fault("freeze node", frozen, 29, 31)
    record.save("c", at=30, detached=True, homes=[READER])


@story(Promise.QUOTA, QUOTA_BYTES, QUOTA_BYTES + 1)
def a_byte_over_the_quota(record, size):
    record.save("c", size=size, home=OWNER, tags=[None])


@story(Promise.JUSTIFIED, QUOTA_BYTES, QUOTA_BYTES // 2)
def refused_well_under_the_quota(record, size):
    record.save("c", size=size, result="StoreFull", message="over --quota")


@story(Promise.ZERO, 0, 64)
def a_leak_in_the_spill_file(record, spilled):
    record.stats(60, spilled=spilled)


@story(Promise.JUSTIFIED, HOME, OTHER)
def corrupt_although_the_home_was_only_silent(record, damaged):
    record.fault("freeze node", HOME, 5, 9)
    record.flip(damaged, 8)
    record.get(12, 12.1, "ObjectCorrupt")


@story(Promise.JUSTIFIED, 9.5, 8)
def a_drain_that_promotes_damaged_cache(record, flipped):
    record.flip(OTHER, flipped)
    record.fault("drain", HOME, 9, 11)
    record.fault("kill node", HOME, 10, 11)
    record.get(12, 12.1, "ObjectCorrupt")


@story(Promise.HOME, "failed drain", "freeze node")
def a_home_that_gave_up_its_primary(record, fault):
    record.fault(fault, HOME, 5, 9)
    record.call(HOME, "look", "ab", 12, 12.1, [True, False])


@story(Promise.JUSTIFIED, [HOME, OTHER], [HOME])
def lost_to_a_reader_whose_own_disk_failed(record, wiped):
    record.save("c", copies=2)
    for host in wiped:
        record.add("wipe", host=host, start=3, end=3)
    record.get(4, 5, "ObjectLost", host=HOME, name="c")


@story(Promise.JUSTIFIED, 3, 0.5)
def lost_to_a_disk_that_failed_before_the_put(record, at):
    record.add("wipe", host=HOME, start=at, end=at)
    record.get(4, 5, "ObjectLost")


@story(Promise.LOST_DEADLINE, 6.9, 7.1)
def a_late_report_of_a_disk_that_failed_during_the_call(record, end):
    for at in (5, 6):
        record.add("wipe", host=HOME, start=at, end=at)
    record.get(4, end, "ObjectLost")


@story(Promise.JUSTIFIED, OTHER, HOME)
def an_adopted_object_that_is_lost_to_an_earlier_wipe(record, wiped):
    record.get(2, 2.1, CRC, host=OTHER)
    record.add("wipe", host=wiped, start=3, end=3)
    facts = {"to": [OTHER], "sums": [CRC], "sizes": [9], "source": "a"}
    record.call(OTHER, "adopt", "c", 4, 4.1, [9], **facts)
    record.get(5, 6, "ObjectLost", name="c")


@story(Promise.JUSTIFIED, 2, 3.5)
def an_adopted_object_that_is_lost_to_a_wipe_before_it_came(record, came):
    record.get(came, came + 0.1, CRC, host=OTHER)
    record.add("wipe", host=OTHER, start=3, end=3)
    facts = {"to": [OTHER], "sums": [CRC], "sizes": [9], "source": "a"}
    record.call(OTHER, "adopt", "c", 4, 4.1, [9], **facts)
    record.get(5, 6, "ObjectLost", name="c")


@story(Promise.LOST_DEADLINE, CRC, "ObjectLost")
def a_late_report_that_only_a_wipe_of_a_bystander_explains(record, got):
    record.add("wipe", host=HOME, start=3, end=3)
    record.get(3.5, 3.6, got, host=OTHER)
    record.add("wipe", host=OTHER, start=5.9, end=5.9)
    record.get(4, 7.8, "ObjectLost")


@pytest.mark.parametrize(("tell", "promise", "true", "false"), story.all)
def test_the_checker_catches_in_a_scarce_round(tell, promise, true, false):
    assert broken(tell, true, scarce=True) == []
    assert broken(tell, false, scarce=True) == [promise]
