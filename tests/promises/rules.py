"""The rules. Their limits come from the documents: do not loosen one to get a pass."""

from collections import Counter

from history import MAKES, MAYBE, READS, History, covered
from profiles import FULL_TIMEOUT, MIB
from rules_datasets import DatasetRules
from rules_jobs import JobRules
from rules_keys import KeyRules
from rules_lists import ListRules
from rules_making import MakingRules
from rules_members import MemberRules
from rules_pushing import PushingRules
from rules_reading import ReadingRules

# The rows of promises.md that each rule tests.
PROMISES = {
    "right_bytes": "B1, 1a-1c",
    "views_hold": "1d, 10f",
    "error_type": "1b, A1",
    "complete_results": "3d, 9b",
    "kept": "B2, 2a",
    "lost_cause": "B2, 2b",
    "owner_died_cause": "B2, 2b",
    "unreachable_cause": "2b, 6a",
    "corrupt_cause": "1b",
    "freed_cause": "3b",
    "full_cause": "3e, 9a",
    "timeout_cause": "A2",
    "no_hang": "B2, B3",
    "owner_in_time": "B3, 3a",
    "lost_in_time": "B3, 3a",
    "gather_in_time": "3d",
    "node_in_time": "3c",
    "scatter_in_time": "3c",
    "gone_after_free": "3b",
    "gone_after_owner": "3b",
    "budget": "B4, 4a",
    "socket_budget": "B4, M1",
    "node_memory": "B0a, M1",
    "back_to_zero": "4c, 9h",
    "failed_put_leaves_nothing": "6a, 10d, I2",
    "push_order": "B5, 5a",
    "push_arrived": "5a, A5",
    "push_undelayed": "B5, 5b",
    "push_in_time": "B3, 3a",
    "push_shares": "B5, 5b",
    "copies_made": "6a",
    "copies_in_time": "3c, 6a",
    "copies_repaired": "6b",
    "racks_differ": "6e",
    "drained_takes_none": "8b",
    "drain_keeps": "8a, 10d",
    "dataset_bytes": "10e",
    "dataset_lasts": "10d",
    "dataset_in_time": "10d",
    "dataset_repaired": "10d",
    "dataset_gone": "10d",
    "dataset_call_cause": "10d",
    "path_current": "10a",
    "path_read_once": "10b",
    "path_opens": "10c",
    "fork_fails_cleanly": "A7",
    "no_crash": "S6, O3",
    "reloads": "O1",
    "job_call_cause": "11a, 11g",
    "job_lives": "11a, 11f",
    "job_gone": "11f, 11g",
    "end_in_time": "11g",
    "put_after_end": "11g",
    "refs_complete": "11i",
    "home_named": "6a",
    "key_order": "11l",
    "key_bytes": "11l, 11m",
    "one_attempt": "11n",
    "rerun_mends": "11n",
    "shuffle_gone": "11n",
    "list_order": "V2",
    "list_says_lost": "V3",
    "list_loss_cause": "V3, V4",
    "job_counts": "V5",
    "catalog_asked": "V1",
    "catalog_named": "V7",
    "catalog_in_time": "V7",
    "view_drops": "12b",
    "view_complete": "12a",
    "down_is_cheap": "12c",
    "removal_reclaims": "12e",
    "sigterm_in_time": "12g",
    "sigterm_drains": "12g",
}

# Timeouts, beyond ten times what the call's bytes need on one link. No fault lasts over 6.
HANG = 10


def judge(history: History) -> "Judge":
    verdict = Judge(history)
    if not history.finished:  # Faults that were under way are missing from the record.
        verdict.crashes()
        for call in history.calls:
            if call.end is None and call.who not in history.workers:
                waited = history.last - call.start
                verdict.expect(
                    "no_hang",
                    waited <= 4 * HANG * history.T,
                    f"{call.op} had waited for {waited:.0f} s",
                    call,
                )
        return verdict
    for call in history.calls:
        verdict.any_call(call)
    verdict.samples()
    verdict.terminations()
    verdict.pushes()
    verdict.master_reads()
    return verdict


class Judge(
    MakingRules,
    ReadingRules,
    PushingRules,
    DatasetRules,
    JobRules,
    ListRules,
    KeyRules,
    MemberRules,
):
    """Adds the rules for every call and every node. A method named for a call judges it."""

    def any_call(self, call):
        h, ended = self.h, call.end is not None
        if not ended:
            call.end, call.out = h.workers[call.who].t[2] if call.who in h.workers else h.last, []
        if call.op == "hold":
            return ended and self.expect(
                "views_hold", call.out == [call.crc], "a view or an open dataset changed", call
            )
        if call.op == "in_child" and ended:
            return self.in_child(call)
        size = (
            sum(self.things[uid].size for uid in call.objs if uid in self.things)
            if call.op != "free"
            else 0
        )
        limit = (HANG + FULL_TIMEOUT * h.settings["spill"]) * self.T + 10 * size / self.rate
        took = call.end - call.start
        if took > limit:
            took -= h.paused(call) + covered(h.spans("choke", MAYBE), call.start, call.end)
        self.expect(
            "no_hang",
            took <= limit,
            f"{call.op} took {took:.1f} s" + " and never ended" * (not ended),
            call,
        )
        if not ended or h.closing(call):
            return
        # A "child" is the wait for a process that sleeps, and asks nothing of a node.
        if call.end - call.start > self.T / 2 and not call.visit and call.op != "child":
            own_node = h.path(call.host, call.host, gone=h.own_life(call).t[3])
            if (failure := h.failure(call, own_node, own_node=True)) < call.end:
                self.in_time("node_in_time", call, call.end, failure, "its own node")
        if call.timeout and call.op not in ("contains", "shuffle_read"):
            self.timeouts(call)
        self.expect(
            "complete_results",
            len(call.out) == len(call.objs),
            "the results do not match the inputs",
            call,
        )
        if call.drained:
            text = f"after a drain and a stop, {call.op} raised {call.error}"
            self.caused("drain_keeps", not call.error, text, call, tag=call.op)
        rule = {**dict.fromkeys(MAKES, self.make), **dict.fromkeys(READS, self.read)}.get(call.op)
        (rule or getattr(self, call.op, self.other))(call)

    def timeouts(self, call):
        took = call.end - call.start
        if call.error == "Timeout":
            self.expect(
                "timeout_cause", took >= call.timeout, f"Timeout after only {took:.4f} s", call
            )
        late = took - call.timeout - covered(self.h.frozen(call.who), call.start, call.end)
        self.expect(
            "timeout_cause",
            late <= self.T / 4,
            f"it ended {late:.2f} s after its timeout",
            call,
            tag="late",
            stall=late - self.T / 8,
        )

    def other(self, call):
        if call.op == "sweep":
            self.expect(
                "failed_put_leaves_nothing",
                not call.left,
                f"owners that had freed all their refs still had {call.left} objects",
                call,
            )
        gave_up = call.error == "Timeout" or (call.error == "Cancelled" and call.cancelled)
        if not (call.op == "drain" and gave_up):
            self.usual_error(call, call.error)

    def child(self, call):
        self.expect("no_crash", not call.status, f"a forked child ended with {call.status}", call)

    def in_child(self, call):
        text = f"a forked child's call on its parent's connection gave {call.error}"
        self.expect("fork_fails_cleanly", call.error == "NodeUnreachable", text, call)
        took = call.end - call.start
        text = f"a forked child's call on its parent's connection took {took / self.T:.2f} T"
        self.expect("fork_fails_cleanly", took <= self.T, text, call, stall=took - 0.9 * self.T)

    def samples(self):
        h, settings, peak = self.h, self.h.settings, Counter()
        for sample in h.events["sample"]:
            stats, where = sample.stats, f"node {sample.host} at {sample.t[0] - h.zero:.3f}"
            self.expect(
                "budget",
                stats["inflight_peak_bytes"] <= settings["inflight"],
                f"{where} had {stats['inflight_peak_bytes']} bytes in flight",
            )
            self.expect(
                "socket_budget",
                sample.sockets <= settings["inflight"] + MIB / 4,
                f"{where} had {sample.sockets} bytes in its sockets",
            )
            peak[sample.host] = max(
                peak[sample.host],
                # A huge scatter can come and go between two samples.
                (170 + 150) * settings.get("mass", 0),
                170 * stats["objects"] + 1500 * stats["fetches"] + 150 * stats["queued_pushes"],
            )
            limit = (
                16 * MIB * (1 + settings["spill"])
                + peak[sample.host]
                + 2 * 60 * 1024 * settings["hosts"]
            )
            fits = sample.heap <= limit and stats["store_used_bytes"] <= settings["store"]
            self.expect(
                "node_memory",
                fits,
                f"{where} had {sample.heap} bytes of heap and {stats['store_used_bytes']} in "
                "its store",
            )
        for sample in h.events["final"]:
            left = {name: value for name, value in leftovers(sample.stats).items() if value}
            self.expect("back_to_zero", not left, f"node {sample.host} was left with {left}")
        for event in h.events["finished"]:
            self.expect(
                "back_to_zero",
                not event.files,
                f"the nodes left the files {event.files}",
                tag="files",
            )
            self.expect(
                "no_hang",
                len(h.events["final"]) == len(h.hosts),
                "a node did not answer at the end",
            )
        for event in h.events["reload"]:
            self.expect("reloads", not event.failed, f"node {event.host} logged reload_failed")
        self.crashes()

    def crashes(self):
        for life in self.h.events["node"] + self.h.events["worker"] + self.h.events["catalog"]:
            text = (
                f"{life.who or f'node {life.host}'} ended with status {life.status} ({life.how}) "
                f"at about {life.t[2] - self.h.zero:.3f}"
            )
            self.expect("no_crash", not life.crashed or life.status == 99, text)


def leftovers(stats: dict) -> dict:
    """What should be zero in an idle node. Copies of the master's versions may stay, as cache."""
    names = [
        "inflight_bytes",
        "spilled_bytes",
        "dataset_primaries",
        "store_pinned_bytes",
        "queued_pushes",
        "fetches",
    ]
    used = stats.get("store_used_bytes", 0) - stats.get("dataset_bytes", 0)
    return {"store_used_bytes": used, **{name: stats.get(name, 0) for name in names}}
