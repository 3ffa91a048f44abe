"""`plasmid bench storm` on a few nodes, and that it catches what it is meant to."""

import subprocess
import sys

import pytest

from benchmarks import BENCH, needs_root
from plasmid_bench.faults import record
from plasmid_bench.storm import plan
from plasmid_bench.storm.judge import Judge

SMALL = ["storm", "--nodes=8", "--index=8MB", "--arguments=40", "--victims=0.4"]

# Stands between the workers and a sound store.
LYING_STORE = """
import sys, plasmid, plasmid_bench
get, get_many = plasmid.Store.get, plasmid.Store.get_many

def flip_a_bit(store, ref):
    data = bytearray(get(store, ref))
    data[-1] ^= 1
    return memoryview(data)

def loss_of_the_first(views):
    error = plasmid.ObjectLost("a lie")
    error.results = [plasmid.ObjectLost("a lie"), *views[1:]]
    return error

def lose_the_first(store, refs):
    raise loss_of_the_first(get_many(store, refs))

plasmid.Store.get, plasmid.Store.get_many = flip_a_bit, lose_the_first
sys.exit(plasmid_bench.main(sys.argv[1:]))
"""


@needs_root
def test_the_main_job_gives_right_bytes_or_a_justified_error_while_nodes_fail(tmp_path):
    options = ["--rounds=harsh", "--seed=12", "--timeout=2s", f"--records={tmp_path}"]
    subprocess.run([*BENCH, *SMALL, *options], check=False)

    judge = Judge(record.read(tmp_path))
    assert all(judge.counts[f"faults: {kind}"] for kind in ("kill", "pause", "cut"))
    assert judge.counts["nodes asked at the end"] == 8
    # A deadline has a margin of a tenth of a timeout, which two busy cores do not keep.
    assert [f for f in judge.findings if not f.noisy and f.rule != "in_time"] == []


def test_a_store_that_gives_wrong_bytes_and_false_errors_fails_the_run(tmp_path):
    options = ["--rounds=calm", "--rate=none", f"--records={tmp_path}"]
    command = [sys.executable, "-c", LYING_STORE, *SMALL, *options]
    assert subprocess.run(command, check=False).returncode == 1

    broken = {finding.rule for finding in Judge(record.read(tmp_path)).findings}
    assert broken == {"right_bytes", "views_hold", "error_has_cause"}


def test_a_seed_fixes_the_faults_and_brief_ones_are_under_half_a_timeout():
    def faults(name, seed):
        return plan.faults(name, seed, nodes=600, share=0.1, timeout=10, wire_limit=8, cuts=True)

    assert faults("harsh", 1) == faults("harsh", 1) != faults("harsh", 2)
    assert all(fault.kind != "kill" and fault.seconds < 5 for fault in faults("brief", 1))


# Records in which the timeout is 10 s. Node 1 has scattered object 7 to node 2, and node 3 reads.


def call(op, node, start, end, **facts):
    known = {"id": f"{op}{start}", "op": op, "node": node, "objects": [7], "connected": 0}
    return {"event": "call", **known, "start": start, "end": end, **facts}


def gather(start, end, error=None, **facts):
    return call("get_many", 3, start, end, errors={error: [7]} if error else {}, **facts)


def scatter(start, end, error=None, copies=1):
    errors = {error: [7]} if error else {}
    return call("scatter", 1, start, end, homes=[2], copies=copies, errors=errors)


def fault(kind, node, start, end):
    return {"event": "fault", "kind": kind, "node": node, "times": [start, start, end, end]}


def final(used):
    return {"event": "final", "node": 2, "start": 50, "end": 90, "stats": {"fetches": used}}


def two_copies(*holders):
    return [scatter(1.1, 2.1, copies=2), call("locations", 1, 3, 4, holders=[holders])]


def judged(*events):
    settings = {"event": "settings", "timeout": 10, "wire_limit": 1}
    start = {"event": "start", "at": 0, "load": 0}
    return Judge(dict(event) for event in [settings, start, scatter(1, 2), *events]).findings


# A rule, and a record that breaks it only if `bad` is true.
CASES = [
    ("right_bytes", lambda bad: [gather(10, 11, wrong=[7] * bad)]),
    ("views_hold", lambda bad: [{"event": "views", "node": 3, "count": 1, "changed": [7] * bad}]),
    ("no_hang", lambda bad: [gather(10, 121 if bad else 119)]),
    ("no_hang", lambda bad: [{"event": "stage", "at": 500, "unfinished": bad}]),
    ("no_crash", lambda bad: [{"event": "crash", "text": "node 2"}] * bad),
    ("back_to_zero", lambda bad: [final(bad)]),
    ("copies_made", lambda bad: two_copies(2) if bad else two_copies(2, 4)),
    ("gone_after_owner", lambda bad: [fault("kill", 1, 5, 6), gather(16 if bad else 14, 17)]),
    ("copies_made", lambda bad: two_copies(2, 2 if bad else 4)),
    ("gone_after_owner", lambda bad: [fault("kill", 1, 1.9, 3), gather(12 if bad else 11, 17)]),
    ("gone_after_owner", lambda bad: [fault("pause", 1, 5, 30), gather(16 if bad else 14, 17)]),
    ("gone_after_owner", lambda bad: [fault("cut", 3, 5, 30), gather(16, 17 if bad else 31)]),
    (
        "in_time",
        lambda bad: [
            *two_copies(2, 4),
            *(fault("cut", node, 15, 60) for node in (2, 4)),
            gather(9, 25.1 if bad else 25, "ObjectLost"),
        ],
    ),
    ("in_time", lambda bad: [fault("cut", 1, 5, 30), call("get", 3, 10, 20.1 if bad else 19.9)]),
    ("in_time", lambda bad: [fault("pause", 3, 5, 30), gather(10, 20.1 if bad else 19.9)]),
    (
        "in_time",
        lambda bad: [fault("cut", 2, 15, 40), gather(9, 25.1 if bad else 25, "ObjectLost")],
    ),
]
CASES += [
    ("error_has_cause", events)
    for events in [
        lambda bad: [fault("cut", 1, 10, 14.9 if bad else 15), gather(9, 18, "OwnerDied")],
        lambda bad: [fault("cut", 4 if bad else 3, 10, 30), gather(9, 18, "OwnerDied")],
        lambda bad: [fault("pause", 1, 5, 20), gather(20.1 if bad else 19.9, 21, "OwnerDied")],
        lambda bad: [fault("kill", 2 if bad else 1, 5, 6), gather(20, 21, "OwnerDied")],
        lambda bad: [fault("kill", 4 if bad else 2, 5, 6), gather(20, 21, "ObjectLost")],
        lambda bad: [fault("kill", 2, 5, 6), gather(20, 21, "StoreFull" if bad else "ObjectLost")],
        lambda bad: [*[gather(3, 4)] * bad, fault("kill", 2, 5, 6), gather(20, 21, "ObjectLost")],
        lambda bad: [
            *two_copies(2, 4),
            fault("kill", 2, 5, 6),
            fault("kill", 5 if bad else 4, 5, 6),
            gather(20, 21, "ObjectLost"),
        ],
        lambda bad: [fault("cut" if bad else "pause", 3, 5, 30), gather(9, 18, "NodeUnreachable")],
        lambda bad: [fault("cut", 4 if bad else 2, 5, 30), scatter(9, 18, "NodeUnreachable")],
    ]
]


@pytest.mark.parametrize(("rule", "events"), CASES)
def test_each_rule_catches_a_record_with_one_detail_changed(rule, events):
    assert judged(*events(False)) == []
    assert [(finding.rule, finding.noisy) for finding in judged(*events(True))] == [(rule, False)]


def test_an_error_during_a_stall_of_the_machine_is_reported_as_noisy():
    stall = {"event": "stall", "node": 1, "start": 10, "end": 16}
    assert [finding.noisy for finding in judged(stall, gather(9, 18, "OwnerDied"))] == [True]
