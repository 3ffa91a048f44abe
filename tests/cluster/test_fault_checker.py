"""The fault test's checker passes a true record, and catches one that differs in one detail."""

import dataclasses
import itertools

import pytest

from plasmid.bench.faults.checker import check
from plasmid.bench.faults.plan import INFLIGHT_BYTES, Plan
from plasmid.bench.faults.verdict import Promise
from plasmid.bench.report import BenchError

OWNER, HOME, READER, OTHER = range(4)
CRC, END = 1234, 100


class Record:
    """Host i has worker "i", and the timeout is 2 s. OWNER has scattered "a" and "b" to HOME."""

    def __init__(self) -> None:
        plan = Plan(["host"] * 4, 1, 1, start=0, seconds=50, timeout=2, cuts=True, clock_error=0)
        self.events = []
        self._numbers = itertools.count()
        for host in plan.hosts:
            self.add("host", plan=dataclasses.asdict(plan))
            self.add("ready", host=host, pid=host, at=-1)
            self.add("worker", worker=str(host), host=host, node_pid=host)
            self.add("done", worker=str(host), at=50)
            self.add("end", host=host, at=END)
        self.call(OWNER, "scatter", "ab", 1, 1.1, [9, 9], to=[HOME] * 2, sums=[CRC] * 2)

    def add(self, event, **fields):
        self.events.append({"event": event, **fields})

    def fault(self, kind, host, start, end):
        worker = str(host) if kind.endswith("worker") else None
        self.add("fault", kind=kind, host=host, worker=worker, times=[start, start, end, end])

    def call(self, host, verb, names, start, end, results, **fields):
        call = {"worker": str(host), "number": next(self._numbers), "start": start}
        self.add("call", **call, verb=verb, names=list(names), **fields)
        if results is not None:
            said = {result: "" for result in results if isinstance(result, str)}
            self.add("return", **call, end=end, results=results, said=said)

    def get(self, start, end, result, host=READER):
        self.call(host, "get", "a", start, end, [result])

    def push(self, start, end, result):
        self.call(OWNER, "push", "ab", start, end, [result] * 2, to=[READER] * 2)

    def stats(self, at, used=0, peak=0):
        stats = {"store_used_bytes": used, "inflight_bytes": 0, "inflight_peak_bytes": peak}
        self.call(READER, "stats", "", at, at, [stats])


STORIES = []


def story(promise, true, false):
    """The story keeps every promise when told with `true`, and breaks this one with `false`."""
    return lambda tell: STORIES.append(pytest.param(tell, promise, true, false, id=tell.__name__))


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


@story(Promise.OWNER_DEADLINE, 12.59, 12.61)
def a_late_report_of_the_second_of_two_failures(record, end):
    record.fault("cut receiving", READER, 10, 10.6)
    record.fault("freeze node", OWNER, 10.5, 20)
    record.get(10, end, "OwnerDied")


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
    record.call(OWNER, "scatter", "c", 2, 2.1, [9], to=[HOME], sums=[CRC], copies=2)
    record.call(OWNER, "locate", "c", 2.2, 2.3, [holders])


@story(Promise.JUSTIFIED, [HOME, OTHER], [HOME])
def lost_with_one_of_two_copies(record, killed):
    record.call(OWNER, "scatter", "c", 2, 2.1, [9], to=[HOME], sums=[CRC], copies=2)
    record.call(OWNER, "locate", "c", 2.2, 2.3, [[HOME, OTHER]])
    for host in killed:
        record.fault("kill node", host, 10, 11)
    record.call(READER, "get", "c", 12, 12.1, ["ObjectLost"])


@story(Promise.JUSTIFIED, "freeze node", "kill node")
def lost_to_a_short_fault_with_no_silence_before_it(record, first):
    record.get(4, 5, CRC, host=OTHER)
    record.fault(first, HOME, 10, 20)
    record.fault("cut", OTHER, 12, 12.7)
    record.get(11, 12.6, "ObjectLost")


@story(Promise.JUSTIFIED, "kill node", "kill worker")
def a_detached_object_that_dies_with_its_creator(record, kill):
    record.call(OWNER, "scatter", "c", 2, 2.1, [9], to=[HOME], sums=[CRC], detached=True)
    record.fault(kill, OWNER, 10, 10)
    record.call(READER, "get", "c", 12, 12.1, ["OwnerDied"])


@story(Promise.NO_CRASH, False, True)
def a_crash(record, crashed):
    if crashed:
        record.add("crash", host=HOME, what="the node ended with status -11")


@pytest.mark.parametrize(("tell", "promise", "true", "false"), STORIES)
def test_the_checker_catches(tell, promise, true, false):
    def broken(detail) -> list[Promise]:
        record = Record()
        tell(record, detail)
        return [which for which, _ in check(record.events).violations]

    assert broken(true) == []
    assert broken(false) == [promise]


def test_a_record_that_lacks_a_host_is_refused():
    with pytest.raises(BenchError, match="incomplete"):
        check(event for event in Record().events if event != {"event": "end", "host": 1, "at": END})
