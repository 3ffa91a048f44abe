"""The fault test's checker passes a true record, and catches one that differs in one detail."""

import pytest

from fault_record import CRC, END, HOME, OTHER, OWNER, READER, Record, Stories, broken
from plasmid_bench.faults.checker import check
from plasmid_bench.faults.plan import INDEX_BYTES, INFLIGHT_BYTES
from plasmid_bench.faults.verdict import Promise
from plasmid_bench.report import BenchError

story = Stories()


@story(Promise.RIGHT_BYTES, CRC, CRC + 1)
def wrong_bytes(record, crc):
    record.get(2, 3, crc)


@story(Promise.VIEWS, CRC, CRC + 1)
def a_view_that_changes_after_a_free(record, crc):
    record.call(OWNER, "free", "a", 2, 3, [True])
    record.add("views", worker=str(READER), at=4, sums={"a": crc})


@story(Promise.JUSTIFIED, OWNER, OTHER)
def an_error_for_a_bystanders_fault(record, victim):
    record.fault("freeze node", victim, 10, 20)
    record.get(11, 12.6, "OwnerDied")


@story(Promise.JUSTIFIED, 11.1, 10.9)
def an_error_for_a_short_cut(record, healed):
    record.fault("cut sending", OWNER, 10, healed)
    record.get(10, 11.6, "OwnerDied")


@story(Promise.JUSTIFIED, 1.2, 0.3)
def an_error_for_a_short_stall(record, seconds):
    record.add("stall", host=OWNER, start=10, end=10 + seconds)
    record.get(10, 11.6, "OwnerDied")


@story(Promise.JUSTIFIED, 19.9, 20.1)
def an_error_after_the_heal(record, start):
    record.fault("cut", HOME, 10, 20)
    record.add("stall", host=READER, start=20.2, end=20.25)
    record.get(start, 20.5, "ObjectLost")


@story(Promise.JUSTIFIED, "ObjectLost", "OwnerDied")
def the_wrong_error_for_a_lost_copy(record, error):
    record.fault("kill node", HOME, 10, 11)
    record.get(12, 12.1, error)


@story(Promise.JUSTIFIED, "NodeUnreachable", "ObjectLost")
def the_wrong_error_for_a_push(record, error):
    record.fault("cut", READER, 10, 20)
    record.push(11, 12.6, error)


@story(Promise.JUSTIFIED, 9.9, 5)
def lost_although_another_copy_is_recorded(record, copied):
    record.get(copied - 0.1, copied, CRC, host=OTHER)
    record.fault("kill node", HOME, 10, 11)
    record.get(10.1, 10.2, "ObjectLost")


@story(Promise.JUSTIFIED, "a", "b")
def freed_although_nobody_freed_it(record, freed):
    record.call(OTHER, "free", freed, 2, 3, [True])
    record.get(4, 4.1, "ObjectFreed")


@story(Promise.ENDS, [CRC], None)
def a_call_that_never_returns(record, results):
    record.call(READER, "get", "a", 2, 3, results)


@story(Promise.OWNER_DEADLINE, 11.99, 12.01)
def a_late_report_of_the_owners_death(record, end):
    record.fault("kill worker", OWNER, 10, 10)
    record.get(9.9, end, "OwnerDied")


@story(Promise.OWNER_DEADLINE, READER, OTHER)
def a_late_report_that_only_a_bystanders_stall_explains(record, stalled):
    record.fault("freeze worker", OWNER, 10, 20)
    record.add("stall", host=stalled, start=11, end=11.6)
    record.get(10, 12.5, "OwnerDied")


@story(Promise.OWNER_DEADLINE, 12.49, 12.51)
def a_late_report_of_the_second_of_two_failures(record, end):
    record.fault("cut receiving", READER, 10, 10.6)
    record.fault("freeze node", OWNER, 10.5, 20)
    record.get(10, end, "OwnerDied")


@story(Promise.OWNER_DEADLINE, 12.99, 13.01)
def a_late_report_after_an_old_answer(record, end):
    record.fault("freeze node", OWNER, 10, 11.5)
    record.fault("cut sending", READER, 11, 20)
    record.get(10, end, "OwnerDied")


@story(Promise.OWNER_DEADLINE, 11.5, 18)
def a_report_long_after_the_owner_came_back(record, end):
    record.fault("freeze worker", OWNER, 5, 10)
    record.get(9.99, end, "OwnerDied")


@story(Promise.LOST_DEADLINE, 11.9, 19)
def a_late_report_of_a_loss_while_the_owner_pauses(record, end):
    record.fault("kill node", HOME, 9, 9.5)
    record.fault("freeze worker", OWNER, 11, 11.1)
    record.get(10, end, "ObjectLost")


@story(Promise.LOST_DEADLINE, 11.9, 12.5)
def a_late_report_of_the_owner_when_the_last_copy_went_first(record, end):
    record.fault("freeze node", HOME, 9, 20)
    record.fault("kill worker", OWNER, 11.5, 11.5)
    record.get(10, end, "OwnerDied")


@story(Promise.LOST_DEADLINE, 11.9, 19)
def a_late_report_that_another_reader_missed_too(record, end):
    record.fault("kill node", HOME, 9, 9.5)
    record.get(9.6, 9.7, "ObjectLost", host=OTHER)
    record.get(10, end, "ObjectLost")


@story(Promise.LOST_DEADLINE, 11.9, 19)
def a_late_report_of_the_loss_of_two_copies(record, end):
    record.save("c", copies=2)
    record.fault("kill node", HOME, 9, 9.5)
    record.fault("kill node", OTHER, 9, 9.5)
    record.get(10, end, "ObjectLost", name="c")


@story(Promise.OWNER_DEADLINE, 11.9, 19)
def a_late_report_in_a_gather_with_a_healthy_object(record, end):
    record.save("c", owner=OTHER)
    record.fault("kill worker", OWNER, 9, 9)
    record.call(READER, "get", "ac", 10, end, ["OwnerDied", CRC])


@story(Promise.GATHER_DEADLINE, 12.9, 13.1)
def a_failed_gather_that_outlasts_another_objects_trouble(record, end):
    record.save("c", owner=OTHER)
    record.fault("kill worker", OWNER, 9, 9)
    record.fault("freeze worker", OTHER, 10.5, 11)
    record.call(READER, "get", "ac", 10, end, ["OwnerDied", CRC])


@story(Promise.GATHER_DEADLINE, 12.9, 13.1)
def a_failed_gather_that_outlasts_its_nodes_load(record, end):
    record.call(OWNER, "free", "a", 9, 9, [True])
    record.get(10, 11.5, CRC, name="b")
    record.call(READER, "get", "ab", 10, end, ["ObjectFreed", CRC])


def gather_with_an_index(record, end, arrived):
    """`arrived` has the millions of bytes that each look found."""
    record.call(OWNER, "free", "a", 9, 9, [True])
    record.save("c", size=8_000_000)
    looks = [(10.8 + 0.4 * i, [0, round(count * 1e6)]) for i, count in enumerate(arrived)]
    record.call(READER, "get", "ac", 10, end, ["ObjectFreed", CRC], looks)


@story(Promise.GATHER_DEADLINE, [2, 3, 4, 5, 6, 7], [2, 3, 3, 3, 3, 3])
def a_failed_gather_whose_sound_object_stands_still(record, arrived):
    gather_with_an_index(record, 13.2, arrived)


@story(Promise.GATHER_DEADLINE, [5, 6, 7, 7.5], [7.6, 7.7, 7.8, 7.9])
def a_failed_gather_whose_sound_object_trickles_in(record, arrived):
    gather_with_an_index(record, 12.3, arrived)


@story(Promise.GATHER_DEADLINE, [0, 1, 2, 3, 4, 5, 6], [0])
def a_failed_gather_that_was_looked_at_only_once(record, arrived):
    gather_with_an_index(record, 13.5, arrived)


@story(Promise.GATHER_DEADLINE, [4, 6, 7], [])
def a_failed_gather_with_no_sign_of_progress(record, arrived):
    gather_with_an_index(record, 12.1, arrived)


@story(Promise.GATHER_DEADLINE, [4, 6, 7, 8], [4, 8, 8, 8])
def a_failed_gather_that_outlasts_its_sound_object_beside_a_slow_get(record, arrived):
    record.get(10, 11.5, CRC, name="b")
    gather_with_an_index(record, 12.3, arrived)


@story(Promise.GATHER_DEADLINE, 12.9, 13.1)
def a_late_report_of_a_free_during_the_call(record, end):
    record.call(OWNER, "free", "a", 11, 11.1, [True])
    record.get(10, end, "ObjectFreed")


@story(Promise.GATHER_DEADLINE, OTHER, HOME)
def a_late_gather_beside_a_get_that_was_slow_for_a_fault(record, frozen):
    record.save("c", home=OTHER)
    record.call(OWNER, "free", "c", 9, 9, [True])
    record.fault("freeze node", frozen, 10, 10.9)
    record.get(10, 11.5, CRC)
    record.save("d", home=OWNER)
    record.call(READER, "get", "cd", 10, 12.5, ["ObjectFreed", CRC])


@story(Promise.GATHER_DEADLINE, 11.9, 12.5)
def a_late_report_of_a_free_beside_a_slow_get(record, end):
    record.call(OWNER, "free", "a", 9, 9, [True])
    record.get(10, 11.5, CRC, name="b")
    record.get(10, end, "ObjectFreed")


@story(Promise.GATHER_DEADLINE, 11.9, 12.5)
def a_late_report_of_a_lost_index_beside_a_slow_get(record, end):
    record.save("c", home=OTHER, size=INDEX_BYTES[0])
    record.get(8, 9.5, "ObjectLost", host=OWNER, name="c")
    record.fault("kill node", OTHER, 7, 9)
    record.get(10, 11.5, CRC)
    record.get(10, end, "ObjectLost", name="c")


@story(Promise.OWNER_DEADLINE, "cut sending", "cut receiving")
def a_late_report_of_two_failures_with_no_answer_between(record, cut):
    record.fault("freeze node", OWNER, 10, 11.5)
    record.fault(cut, READER, 11, 20)
    record.get(10, 12.5, "OwnerDied")


@story(Promise.LOST_DEADLINE, 12.99, 13.01)
def a_late_report_of_the_last_copys_silence(record, end):
    record.fault("freeze node", HOME, 10, 20)
    record.get(11, end, "ObjectLost")


@story(Promise.DESTINATION_DEADLINE, 12.99, 13.01)
def a_push_that_fails_late(record, end):
    record.fault("cut receiving", READER, 10, 20)
    record.push(11, end, "NodeUnreachable")


@story(Promise.DESTINATION_DEADLINE, 12.99, 13.01)
def a_scatter_of_two_copies_that_fails_late(record, end):
    record.fault("freeze node", HOME, 10, 20)
    record.save("c", at=11, end=end, result="NodeUnreachable", copies=2)


@story(Promise.OWN_NODE_DEADLINE, 12.99, 13.01)
def a_late_report_of_the_callers_own_node(record, end):
    record.fault("freeze node", READER, 10, 20)
    record.get(11, end, "NodeUnreachable")


@story(Promise.AFTER_OWNER, 11.9, 12.1)
def a_read_long_after_the_owners_node_died(record, start):
    record.fault("kill node", OWNER, 10, 11)
    record.get(start, 12.2, CRC)


@story(Promise.AFTER_OWNER, 11.9, 12.1)
def a_read_long_after_the_reader_was_cut_off(record, start):
    record.fault("cut", READER, 10, 20)
    record.get(start, 12.2, CRC)


@story(Promise.AFTER_OWNER, ("cut", READER, 10, 11.5), ("cut", OWNER, 10, 11.5))
def a_read_that_no_relayed_sign_of_life_explains(record, first):
    record.fault(*first)
    record.fault("freeze worker", OWNER, 11, 20)
    record.get(12.1, 12.2, CRC)


@story(Promise.AFTER_OWNER, "cut sending", "cut receiving")
def a_read_on_a_node_that_cannot_have_heard_the_owner_return(record, cut):
    record.fault("freeze node", OWNER, 10, 13)
    record.fault(cut, READER, 12.8, 20)
    record.get(12.5, 13.1, CRC)


@story(Promise.AFTER_FREE, 4.9, 5.1)
def a_read_long_after_a_free(record, start):
    record.call(OTHER, "free", "a", 2, 3, [True])
    record.get(start, 5.2, CRC)


@story(Promise.BUDGET, INFLIGHT_BYTES, INFLIGHT_BYTES + 1)
def a_byte_over_the_budget(record, peak):
    record.stats(2, peak=peak)


@story(Promise.ZERO, 0, 64)
def a_leak(record, used):
    record.stats(60, used=used)


@story(Promise.ZERO, 52.1, 51.9)
def a_leak_after_a_late_heal(record, healed):
    record.fault("cut", OWNER, 40, healed)
    record.stats(60, used=64)


@story(Promise.PUSH_ORDER, [True, False], [False, True])
def a_push_out_of_order(record, seen):
    record.push(2, 3, True)
    record.call(READER, "look", "ab", 2.5, 2.6, seen)


@story(Promise.PUSH_ARRIVES, 2.9, 3.1)
def a_push_confirmed_too_soon(record, looked):
    record.push(2, 3, True)
    record.call(READER, "look", "ab", looked, 3.2, [True, False])


@story(Promise.TWO_COPIES, [HOME, OTHER], [HOME])
def one_copy_where_two_were_confirmed(record, holders):
    record.save("c", copies=2)
    record.locate(2.2, holders)


@story(Promise.JUSTIFIED, [HOME, OTHER], [HOME])
def lost_with_one_of_two_copies(record, killed):
    record.save("c", copies=2)
    record.locate(2.2, [HOME, OTHER])
    for host in killed:
        record.fault("kill node", host, 10, 11)
    record.call(READER, "get", "c", 12, 12.1, ["ObjectLost"])


@story(Promise.JUSTIFIED, [HOME, OTHER], [])
def lost_with_two_copies_and_no_fault(record, killed):
    record.save("c", copies=2)
    for host in killed:
        record.fault("kill node", host, 10, 11)
    record.get(12, 12.1, "ObjectLost", name="c")


@story(Promise.JUSTIFIED, 11, 30)
def lost_although_there_was_time_for_a_repair(record, second):
    record.save("c", copies=2)
    record.locate(2.2, [HOME, OTHER])
    record.fault("kill node", HOME, 10, 11)
    record.fault("kill node", OTHER, second, second + 1)
    record.get(32, 32.1, "ObjectLost", name="c")


@story(Promise.REPAIR, 17, 20)
def a_slow_repair(record, repaired):
    record.save("c", copies=2)
    record.fault("freeze node", HOME, 10, 30)
    for at in range(3, 25):
        record.locate(at, [OTHER, HOME if at <= repaired else READER])


@story(Promise.REPAIR, OWNER, OTHER)
def a_slow_repair_that_a_cut_of_the_only_holder_explains(record, cut):
    record.save("c", copies=2, home=OWNER)
    record.fault("cut", cut, 14, 17)
    for at in range(10, 21):
        record.locate(at, [OWNER])


@story(Promise.JUSTIFIED, 11.5, 12.5)
def lost_to_a_short_fault_of_the_second_holder(record, start):
    record.get(4, 5, CRC, host=OTHER)
    record.fault("freeze node", HOME, 10, 20)
    record.fault("cut", OTHER, start, 12.6)
    record.get(11, 12.6, "ObjectLost")


@story(Promise.SCOPE, "ObjectFreed", CRC)
def a_read_long_after_the_scope(record, result):
    record.call(OWNER, "free", "a", 2, 3, [True], by_scope=True)
    record.get(6, 6.1, result)


@story(Promise.JUSTIFIED, False, True)
def a_detached_object_that_dies_with_its_node(record, detached):
    record.save("c", detached=detached)
    record.fault("kill node", OWNER, 10, 10)
    record.call(READER, "get", "c", 12, 12.1, ["OwnerDied"])


@story(Promise.JUSTIFIED, OWNER, OTHER)
def a_detached_objects_free_that_fails_for_one_member(record, cut_off):
    record.save("c", detached=True)
    record.fault("cut", cut_off, 10, 20)
    record.call(OWNER, "free", "c", 12, 13.6, ["NodeUnreachable"])


@story(Promise.JUSTIFIED, "ObjectFreed", "ObjectLost")
def a_freed_object_that_is_lost_to_a_reader_who_had_it(record, error):
    record.save("c", detached=True)
    record.get(3, 3.1, CRC, name="c")
    record.call(OWNER, "free", "c", 9, 9.1, [0])
    record.fault("cut", READER, 10, 20)
    record.get(10.1, 11.9, error, name="c")


@story(Promise.JUSTIFIED, 2.21, 2.19)
def a_timeout_before_its_time(record, end):
    record.get(2, end, "Timeout", timeout=0.2)


@story(Promise.NO_CRASH, False, True)
def a_crash(record, crashed):
    if crashed:
        record.add("crash", host=HOME, what="the node ended with status -11")


@pytest.mark.parametrize(("tell", "promise", "true", "false"), story.all)
def test_the_checker_catches(tell, promise, true, false):
    assert broken(tell, true) == []
    assert broken(tell, false) == [promise]


def test_a_record_that_lacks_a_host_is_refused():
    with pytest.raises(BenchError, match="incomplete"):
        check(event for event in Record().events if event != {"event": "end", "host": 1, "at": END})
