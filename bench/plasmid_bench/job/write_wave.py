"""One run of the main job whose machines fail in the middle of its scatters."""

import contextlib
import os
import signal
import time
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np

from plasmid_bench import etcd
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.job.wave import STRIKE_SECONDS, Driver, Wave, WaveProfile
from plasmid_bench.job.write_wave_roles import Calls, Producer, Task, UnevenJob
from plasmid_bench.mailbox import FOR_PLASMID, Mailbox
from plasmid_bench.network import MAX_HOSTS, Network
from plasmid_bench.report import progress
from plasmid_bench.workers import Worker, answers, ask_all, sleep_until

_SLOW_LINK_SHARE = 0.01
_ERRORS_SHOWN = 10
KINDS_OF_CALLS = ("scatters", "gathers", "gets", "reads", "puts")


def hosts_for(profile: WaveProfile) -> int:
    """The nodes', the catalogs', and enough for newcomers outside any one rack."""
    return min(
        MAX_HOSTS, profile.nodes + etcd.SITES + 2 * (profile.nodes // profile.rack_count + 1)
    )


def store_size(profile: WaveProfile, data: UnevenJob) -> int:
    """Fits the busiest home's arguments, with room for further copies, repairs and reads."""
    busiest = int(np.bincount(data.holder, data.size).max())
    share = int(data.size.sum()) // profile.nodes
    return store_for(2 * data.index_bytes + 2 * busiest + 8 * share)


def measure(
    network: Network,
    profile: WaveProfile,
    node_options: Sequence[str],
    wave: Wave,
    seed: Sequence[int],
    *,
    calm: bool,
) -> dict[str, Any]:
    """A calm run has the same workload as the other of its seed, and times the same workers."""
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(network.heal_all)
        return _Run(network, profile, node_options, wave, seed, cleanup).measure(calm)


class _Run:
    def __init__(
        self,
        network: Network,
        profile: WaveProfile,
        node_options: Sequence[str],
        wave: Wave,
        seed: Sequence[int],
        cleanup: contextlib.ExitStack,
    ) -> None:
        self._network, self._profile, self._wave, self._cleanup = network, profile, wave, cleanup
        random = np.random.default_rng(seed)
        self._data = data = UnevenJob(profile, random)
        self._victims = wave.victims(profile, random)
        spare = range(profile.nodes, hosts_for(profile))
        self._sites = etcd.Sites(network, spare[: etcd.SITES]) if wave.takes_catalog else None
        racks = {host % profile.rack_count for host in self._victims if wave.is_silent}
        newcomers = [h for h in spare[etcd.SITES :] if h % profile.rack_count not in racks]
        self._heirs = {} if wave.is_slow else dict(zip(self._victims, newcomers, strict=False))
        self._store = store_size(profile, data)
        self._cluster = cleanup.enter_context(
            Cluster(network, [self._store] * profile.nodes, node_options, sites=self._sites)
        )
        self._start_workers()

    def _survives(self, worker: int) -> bool:
        return worker // self._profile.workers not in self._victims

    def _start_workers(self) -> None:
        profile, data, cluster = self._profile, self._data, self._cluster
        letters = data.letters_for(self._victims)
        expected = {w: int(letters[w]) for w in profile.workers_on(profile.tasks)}
        mailboxes = {
            w: self._cleanup.enter_context(contextlib.closing(Mailbox(count, FOR_PLASMID)))
            for w, count in expected.items()
        }

        def start(worker: int, role: type, /, **keywords: object) -> Worker:
            role_of_store = partial(role, data=data, **keywords)
            return cluster.start_worker(worker // profile.workers, role_of_store)

        self._driver = start(self._victims[0] * profile.workers, Driver)
        self._producers = {
            w: start(w, Producer, worker=w, mailboxes=mailboxes if self._survives(w) else None)
            for w in profile.workers_on(profile.producers)
        }
        self._tasks = {
            w: start(w, Task, mailbox=mailboxes[w], expected=count) for w, count in expected.items()
        }
        cluster.wait_for_workers()

    def measure(self, calm: bool) -> dict[str, Any]:
        cluster, wave = self._cluster, self._wave
        job, index = self._driver.ask("save", wave.copies)
        self._driver.ask("close")
        heirs = {cluster.names[v]: cluster.name_of(host) for v, host in self._heirs.items()}
        leader = self._sites.leader() if self._sites else None
        start = time.monotonic() + 0.2 + 0.0005 * (len(self._tasks) + len(self._producers))
        for producer in self._producers.values():
            producer.tell("run", start, job, cluster.names, heirs)
        for task in self._tasks.values():
            task.tell("run", start, index)
        struck = start + STRIKE_SECONDS
        sleep_until(struck)
        if not calm:
            self._strike(leader)
        tasks, producers = (
            [worker for w, worker in workers.items() if self._survives(w)]
            for workers in (self._tasks, self._producers)
        )
        results = answers([*producers, *tasks])
        scatters = results[: len(producers)]
        gathers, gets = zip(*results[len(producers) :], strict=True)
        saved = [each for part in ask_all(producers, "saved", np.inf) for each in part]
        of_victims = self._see_off(struck, leader, calm)
        named = [(name, ref) for _, name, ref in saved]
        gone = set() if calm else {cluster.names[victim] for victim in self._victims}
        reads, puts = self._after_the_wave(tasks, job, [*saved, *of_victims])
        ask_all(tasks, "check")
        waits = [max(a.ended, b.ended) - start for a, b in zip(gathers, gets, strict=True)]
        calls = dict(zip(KINDS_OF_CALLS, (scatters, gathers, gets, reads, puts), strict=True))
        moved = [name for name, ref in named if ref.home != name]
        return figures_of(waits, calls, len(moved), sum(name not in gone for name in moved))

    def _strike(self, leader: int | None) -> None:
        network, wave = self._network, self._wave
        if wave.is_slow:
            (victim,) = self._victims
            network.cap(victim, self._profile.rate * _SLOW_LINK_SHARE)
            self._cleanup.callback(network.cap, victim, self._profile.rate)
        elif wave.is_silent:
            network.cut_rack(self._victims[0] % self._profile.rack_count)
        else:
            for node in self._victims:
                os.kill(self._cluster.pids[node], signal.SIGTERM)
        if self._sites and leader is not None:
            self._sites.terminate(leader) if wave.notice_seconds else network.cut(leader)
        for host in self._heirs.values():
            self._cluster.add_node(host, self._store)

    def _see_off(self, struck: float, leader: int | None, calm: bool) -> list[tuple]:
        """Returns once the victims are gone, with what their producers had saved in time."""
        wave, cluster = self._wave, self._cluster
        tasks, producers = (
            [worker for w, worker in workers.items() if not self._survives(w)]
            for workers in (self._tasks, self._producers)
        )
        answers(producers)
        until = struck if wave.is_silent else struck + wave.notice_seconds
        saved = [each for part in ask_all(producers, "saved", until) for each in part]
        if calm or wave.notice_seconds:
            answers(tasks)
            ask_all([*tasks, *producers], "close")
        if wave.notice_seconds and not calm:
            nodes = [cluster.nodes[victim] for victim in self._victims]
            while time.monotonic() < until and any(node.running for node in nodes):
                time.sleep(0.05)
            for host in [*self._victims, *([] if leader is None else [leader])]:
                self._network.cut(host)
            for node in nodes:
                node.kill()
        if wave.is_silent and not calm:
            sleep_until(struck + wave.late_seconds)
        return saved

    def _after_the_wave(
        self, tasks: list[Worker], job: object, saved: list[tuple]
    ) -> tuple[list[Calls], list[Calls]]:
        """The tasks read every other saved argument between them, and then one a node puts."""
        moment = time.monotonic() + 0.2 + 0.001 * len(tasks)
        for place, task in enumerate(tasks):
            part = saved[2 * place :: 2 * len(tasks)]
            task.tell("read", moment, [(number, ref) for number, _, ref in part])
        reads = answers(tasks)
        moment = time.monotonic() + 0.2 + 0.001 * len(tasks)
        return reads, ask_all(tasks[:: self._profile.workers], "put_results", moment, job)


def figures_of(
    waits: Sequence[float], calls: Mapping[str, Sequence[Calls]], passed_over: int, misplaced: int
) -> dict[str, Any]:
    """`calls` has the survivors', by kind. `errors` has an entry for every one that failed."""

    def slowest(kind: str) -> float:
        return max((seconds for own in calls[kind] for seconds in own.seconds), default=0.0)

    errors = [f"{kind} {error}" for kind in calls for own in calls[kind] for error in own.errors]
    for error in errors[:_ERRORS_SHOWN]:
        progress(f"  one of the {error}")
    reads = [*calls["gathers"], *calls["gets"], *calls["reads"]]
    return {
        "wait_seconds": max(waits),
        "wait_p50_seconds": float(np.median(waits)),
        "slowest_scatter_seconds": slowest("scatters"),
        "slowest_gather_seconds": slowest("gathers"),
        "slowest_index_seconds": slowest("gets"),
        "late_seconds": slowest("reads"),
        "late_put_seconds": slowest("puts"),
        "surviving_tasks": len(waits),
        "passed_over_objects": passed_over,
        "misplaced_objects": misplaced,
        "failed_calls": len(errors),
        "unread_objects": sum(own.failed_objects for own in reads),
        "errors": errors,
    }
