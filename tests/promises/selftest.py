"""Shows that each rule can fail. Every case is a record that passes, and the same with one detail
doctored.
"""

import profiles
from history import History
from rules import PROMISES, judge
from selftest_of_catalog import CATALOG_CASES
from selftest_of_jobs import JOB_CASES
from selftest_of_keys import KEY_CASES

STATS = dict.fromkeys(
    ["inflight_peak_bytes", "objects", "fetches", "queued_pushes", "store_used_bytes"], 0
)


class Script:
    """Four hosts in three racks, with a timeout of 2 s. The worker `wN` runs on host N, and `w0`
    has put `x` on host 1.
    """

    def __init__(self):
        self.settings = {**profiles.settings("calm", 100, 0), "hosts": 4}
        self.events, self.calls = [], []
        self.nodes = [self.event("node", 0, 100, host=host, how="stop") for host in range(4)]
        self.workers = [
            self.event("worker", 0, 100, host=host, who=f"w{host}", how="close")
            for host in range(4)
        ]
        self.finals = [self.event("final", 99, 99, host=host, stats=STATS) for host in range(4)]
        self.event("finished", 100, 100, files=[])
        self.put = self.call("scatter", 0, 10, 10.1, None, made=[[1000, 7, 1]])

    def event(self, kind, start, end, **facts):
        self.events.append({"kind": kind, "t": [start, start, end, end], **facts})
        return self.events[-1]

    def call(self, op, host, start, end, *out, objs=("x",), **facts):
        error = next((value for value in out if isinstance(value, str)), None)
        known = {
            "id": len(self.calls),
            "op": op,
            "who": f"w{host}",
            "host": host,
            "start": start,
            "end": end,
        }
        self.calls.append({**known, "objs": list(objs), "out": list(out), "error": error, **facts})
        return self.calls[-1]

    def freeze(self, host, start=20, end=30):
        self.event("freeze_node", start, end, host=host)

    def restart(self, host, when, how="kill"):
        self.nodes[host].update(t=[0, 0, when, when], how=how)
        self.event("node", when + 0.1, 100, host=host, how="stop")

    def dataset(self, error=None):
        self.call("dataset_put", 0, 10, 10.1, error, objs=["d"], copies=2, crc=7)

    def ls(self, when, *primaries):
        self.call(
            "ls",
            0,
            when,
            when + 0.1,
            objs=[],
            listed={"d": [list(primaries), []]} if primaries else {},
        )

    def sample(self, heap=0, sockets=0, **stats):
        self.event("sample", 20, 20, host=0, heap=heap, sockets=sockets, stats={**STATS, **stats})

    def look(self, host, when, *out, **facts):
        self.call("contains", host, when, when + 0.001, *out, visit=True, **facts)["who"] = "w0"

    def push(self, end=20.1):
        self.call("put_many", 0, 19, 19.1, None, None, objs="ab", made=[[10, 1, 0]] * 2)
        self.call("push", 0, 20, end, None, None, objs="ab", to=2, label="p", local=True)

    def master(self):
        self.event("master", 1, 1, crc=1, size=10)
        self.event("master", 15, 15, crc=2, size=10)

    def open_path(self, when, out, bytes_read=0):
        self.call("path_open", 2, when, when + 0.1, out, objs=["path"], bytes_read=bytes_read)


def shares(s, bad):
    s.call("put_many", 0, 19, 19.1, None, None, objs="ab", made=[[10, 1, 0]] * 2)
    for to, uid in [(1, "a"), (2, "b")]:
        s.call("push", 0, 20, 25, None, objs=uid, to=to, group="g")
    for when in range(20, 26):
        s.event(
            "links",
            when,
            when,
            bytes=[[when * 3e7, 0], [0, when * 100], [0, when * (70 if bad else 80)], [0, 0]],
        )


def repair(s, bad):
    s.put["copies"] = 2
    s.call("locations", 0, 30, 30.1, None, holders=[1, 2])
    s.look(1, 30.2, True)
    s.look(2, 30.3, not bad)


def mixed_gather(s, bad):
    s.call("put", 3, 10, 10.1, None, objs="y", made=[[10, 8, 3]])
    s.freeze(0)
    s.call("get_many", 2, 21, 24, "OwnerDied", 8, objs="xy", polls=[[22.3, [0] if bad else [0, 1]]])


def drained(s, bad):
    s.event("drain", 20, 21, host=1, ok=True)
    s.restart(1, 21, "drained" if bad else "kill")
    s.call("get", 2, 30, 30.1, "ObjectLost")


def one_after_another(s, bad):
    s.put["copies"] = 2
    s.restart(1, 20)
    s.restart(2, 29 if bad else 27)
    s.call("get", 3, 40, 40.1, "ObjectLost")


def cached(s, bad):
    s.call("get", 3, 11, 11.1, 7 if bad else "Timeout", timeout=0.05)
    s.restart(1, 20)
    s.call("get", 2, 30, 30.1, "ObjectLost")


def waiting_push(s, bad, victim, error):
    s.settings["spill"] = True  # So that the stores do not count as roomy.
    s.freeze(victim, 21)
    s.call("push", 2, 20, 23.05 if bad else 22.95, error, to=3, alone=True)


def free_dataset(s, bad):
    s.dataset()
    s.event("cut", 19, 22, pairs=[[0, 1]])
    s.call("dataset_free", 0, 20, 20.1, None, objs=["d"])
    s.ls(29 if bad else 27, 1)


# Each case writes the true record if `bad` is false, and otherwise the doctored one.
CASES = [
    ("right_bytes", lambda s, bad: s.call("get", 2, 20, 20.1, 7 + bad)),
    ("right_bytes", lambda s, bad: s.call("get", 2, 20, 20.1, 8 - bad, offset=0, crc=8)),
    (
        "right_bytes",
        lambda s, bad: (
            s.event("flip", 15, 15, host=1 if bad else 2, obj="x"),
            s.call("get", 2, 14.9, 15.1, 8),
        ),
    ),
    (
        "right_bytes",
        lambda s, bad: (
            s.event("flip", 15, 15, host=2, obj="x"),
            s.call("get", 2, 20 if bad else 14.9, 20.1, 8),
        ),
    ),
    (
        "right_bytes",
        lambda s, bad: (
            s.event("flip", 15, 15, host=2, obj="x"),
            s.call("get", 2, 20, 20.1, 8, verify=None if bad else False),
        ),
    ),
    (
        "right_bytes",
        lambda s, bad: (
            s.event("flip", 15, 15, host=1 if bad else 2, obj="x"),
            s.call("get", 2, 20, 20.1, 8, verify=False),
        ),
    ),
    (
        "fork_fails_cleanly",
        lambda s, bad: s.call("in_child", 2, 20, 20.1, None if bad else "NodeUnreachable"),
    ),
    (
        "fork_fails_cleanly",
        lambda s, bad: s.call("in_child", 2, 20, 23 if bad else 20.1, "NodeUnreachable"),
    ),
    ("error_type", lambda s, bad: s.call("drain", 2, 20, 21, "Cancelled", cancelled=not bad)),
    (
        "drain_keeps",
        lambda s, bad: (s.restart(1, 20), s.call("get", 2, 30, 31, "ObjectLost", drained=bad)),
    ),
    ("push_in_time", lambda s, bad: waiting_push(s, bad, 0, "OwnerDied")),
    ("push_in_time", lambda s, bad: waiting_push(s, bad, 1, "ObjectLost")),
    ("views_hold", lambda s, bad: s.call("hold", 2, 20, 25, 7 + bad, crc=7)),
    ("error_type", lambda s, bad: s.call("get", 2, 20, 20.1, "SystemFailure" if bad else 7)),
    (
        "error_type",
        lambda s, bad: (
            s.event("flip", 10, 10, host=0, obj="x"),
            s.put.update(out=["ObjectLost" if bad else "ObjectCorrupt"]),
        ),
    ),
    (
        "complete_results",
        lambda s, bad: s.call("stream", 2, 20, 20.1, "NotYielded" if bad else 7, error=None),
    ),
    ("kept", lambda s, bad: s.look(1, 20, not bad, named=True)),
    (
        "lost_cause",
        lambda s, bad: (
            s.freeze(1, 20, 20.9 if bad else 21.1),
            s.call("get", 2, 20, 21.8, "ObjectLost"),
        ),
    ),
    ("lost_cause", drained),
    ("lost_cause", cached),
    ("lost_cause", one_after_another),
    (
        "owner_died_cause",
        lambda s, bad: (s.freeze(0), s.call("get", 2, 30.01 if bad else 29.9, 31, "OwnerDied")),
    ),
    (
        "owner_died_cause",
        lambda s, bad: (
            s.event("cut", 20, 30, pairs=[[0, 3 if bad else 2]]),
            s.call("get", 2, 21, 22.8, "OwnerDied"),
        ),
    ),
    (
        "unreachable_cause",
        lambda s, bad: (
            s.freeze(3 if bad else 1, 9, 20),
            s.put.update(out=["NodeUnreachable"], end=11.8),
        ),
    ),
    (
        "corrupt_cause",
        lambda s, bad: (
            s.event("flip", 15, 15, host=3 if bad else 1, obj="x"),
            s.call("get", 2, 20, 20.1, "ObjectCorrupt"),
        ),
    ),
    (
        "freed_cause",
        lambda s, bad: (
            s.call("free", 0, 21 if bad else 19, 22, None),
            s.call("get", 2, 20, 20.1, "ObjectFreed"),
        ),
    ),
    ("full_cause", lambda s, bad: s.put.update(out=["StoreFull" if bad else None])),
    (
        "timeout_cause",
        lambda s, bad: s.call("get", 2, 20, 20.1, "Timeout", timeout=0.2 if bad else 0.05),
    ),
    ("no_hang", lambda s, bad: s.call("get", 2, 20, None if bad else 35, 7)),
    (
        "owner_in_time",
        lambda s, bad: (s.freeze(0), s.call("get", 2, 21, 23.05 if bad else 22.95, "OwnerDied")),
    ),
    (
        "lost_in_time",
        lambda s, bad: (
            s.freeze(1),
            s.call("stream", 2, 21, 25, "ObjectLost", error=None, times=[23.05 if bad else 22.95]),
        ),
    ),
    (
        "lost_in_time",
        lambda s, bad: (
            s.freeze(1),
            s.freeze(0, 22),
            s.call("get", 2, 21, 23.8 if bad else 22.95, "OwnerDied" if bad else "ObjectLost"),
        ),
    ),
    ("gather_in_time", mixed_gather),
    (
        "node_in_time",
        lambda s, bad: (
            s.freeze(2),
            s.call("get", 2, 21, 23.05 if bad else 22.95, "NodeUnreachable"),
        ),
    ),
    (
        "node_in_time",
        lambda s, bad: (
            s.freeze(2),
            s.call("push", 0, 21, 23.05 if bad else 22.95, "NodeUnreachable", to=2),
        ),
    ),
    (
        "scatter_in_time",
        lambda s, bad: (
            s.freeze(2),
            s.call(
                "scatter",
                0,
                21,
                23.6 if bad else 22.9,
                "NodeUnreachable",
                None,
                objs="ab",
                made=[[9, 1, 2], [9, 1, 3]],
            ),
        ),
    ),
    (
        "gone_after_free",
        lambda s, bad: (
            s.call("free", 0, 19, 19.1, None),
            s.call("get", 2, 21.2 if bad else 21, 21.3, 7),
        ),
    ),
    (
        "gone_after_owner",
        lambda s, bad: (s.restart(0, 19), s.call("get", 2, 21.1 if bad else 20.9, 21.2, 7)),
    ),
    (
        "gone_after_owner",
        lambda s, bad: (
            s.event("cut", 20, 30, pairs=[[0, 2], [0, 3]] + [[1, 0]] * bad),
            s.call("get", 2, 25, 25.1, 7),
        ),
    ),
    ("budget", lambda s, bad: s.sample(inflight_peak_bytes=s.settings["inflight"] + bad)),
    ("socket_budget", lambda s, bad: s.sample(sockets=s.settings["inflight"] * (1 + bad))),
    ("node_memory", lambda s, bad: s.sample(heap=20e6 if bad else 16e6)),
    ("back_to_zero", lambda s, bad: s.finals[0].update(stats={**STATS, "store_used_bytes": bad})),
    (
        "failed_put_leaves_nothing",
        lambda s, bad: s.call("sweep", 0, 90, 91, objs=[], left=[1] * bad),
    ),
    (
        "failed_put_leaves_nothing",
        lambda s, bad: (
            s.event("drain", 9, 11, host=0),
            s.dataset("NodeUnreachable"),
            s.ls(30, *[1] * bad),
        ),
    ),
    ("push_order", lambda s, bad: (s.push(), s.look(2, 20.05, bad, not bad, objs="ba", push="p"))),
    (
        "push_arrived",
        lambda s, bad: (s.push(), s.look(2, 20.2, not bad, True, objs="ba", push="p")),
    ),
    ("push_undelayed", lambda s, bad: (s.freeze(3 if bad else 2, 20, 20.9), s.push(21.2))),
    ("push_shares", shares),
    (
        "copies_made",
        lambda s, bad: (
            s.put.update(copies=2),
            s.freeze(3, 9.9, 10),
            s.call("locations", 0, 10.2, 10.3, None, holders=[1] if bad else [1, 2]),
        ),
    ),
    (
        "copies_in_time",
        lambda s, bad: (s.freeze(3, 9, 30), s.put.update(copies=2, end=14.1 if bad else 13.9)),
    ),
    ("copies_repaired", repair),
    (
        "racks_differ",
        lambda s, bad: (
            s.put.update(copies=2),
            s.call("locations", 0, 10.2, 10.3, None, holders=[0, 3 if bad else 1]),
        ),
    ),
    ("drained_takes_none", lambda s, bad: s.event("drain", 9, 11, host=1 if bad else 2, ok=True)),
    (
        "dataset_bytes",
        lambda s, bad: (s.dataset(), s.call("dataset_open", 2, 20, 20.1, 7 + bad, objs=["d"])),
    ),
    (
        "dataset_lasts",
        lambda s, bad: (
            s.dataset(),
            s.ls(11, 0, 1),
            s.restart(0, 15),
            s.restart(3 if bad else 1, 15),
            s.call("dataset_open", 2, 20, 20.1, "ObjectLost", objs=["d"]),
        ),
    ),
    (
        "dataset_in_time",
        lambda s, bad: (
            s.dataset(),
            s.freeze(0),
            s.freeze(1),
            s.call("dataset_open", 2, 21, 23.05 if bad else 22.95, "ObjectLost", objs=["d"]),
        ),
    ),
    ("dataset_repaired", lambda s, bad: (s.dataset(), s.ls(30, *[0, 1][bad:]))),
    ("dataset_gone", free_dataset),
    (
        "dataset_call_cause",
        lambda s, bad: (
            s.freeze(1 if bad else 0, 9, 20),
            s.dataset("NodeUnreachable"),
            s.calls[-1].update(end=11.8),
        ),
    ),
    ("path_current", lambda s, bad: (s.master(), s.open_path(15.01 if bad else 14.99, 1))),
    (
        "path_read_once",
        lambda s, bad: (s.master(), s.open_path(20, 2, 10), s.open_path(21, 2, 10 * bad)),
    ),
    (
        "path_opens",
        lambda s, bad: (s.master(), s.open_path(20 if bad else 14.99, "InvalidArgument")),
    ),
    ("no_crash", lambda s, bad: s.nodes[0].update(crashed=bad, status=-11 * bad)),
    ("reloads", lambda s, bad: s.event("reload", 20, 20, host=0, failed=bad)),
    *JOB_CASES,
    *CATALOG_CASES,
    *KEY_CASES,
]


def broken(case, bad, stall=False):
    script = Script()
    case(script, bad)
    if stall:
        script.event("stall", 22, 22.5, host=2)
    verdict = judge(History(script.settings, script.events, script.calls))
    return {finding.rule for finding in verdict.violations}, {
        finding.rule for finding in verdict.noisy
    }


def main() -> int:
    problems = [f"{rule} has no case" for rule in PROMISES.keys() - dict(CASES).keys()]
    for number, (rule, case) in enumerate(CASES):
        if found := broken(case, False)[0]:
            problems.append(f"case {number} ({rule}): the true record broke {found}")
        if rule not in (found := broken(case, True)[0]):
            problems.append(
                f"case {number} ({rule}): the doctored record broke {found or 'nothing'}"
            )
    if broken(dict(CASES)["owner_in_time"], True, stall=True) != (set(), {"owner_in_time"}):
        problems.append("a late error during a stall of the machine was not reported as noisy")
    print(
        *problems,
        f"{'FAIL' if problems else 'PASS'}: {len(CASES)} doctored records for {len(PROMISES)} "
        "rules",
        sep="\n",
    )
    return 1 if problems else 0
