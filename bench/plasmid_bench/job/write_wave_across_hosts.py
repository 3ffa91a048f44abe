"""One host's part in a wave during writes, across machines. The victims remove themselves.

The first hosts have the nodes. Those after them join in the wave, and the last may be etcd's.
"""

import collections
import contextlib
import dataclasses
import os
import signal
import time
from argparse import Namespace
from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np

import plasmid
from plasmid_bench import etcd
from plasmid_bench.job import tcp_across_hosts, write_wave
from plasmid_bench.job.host import Host, agree, common_moment
from plasmid_bench.job.wave import STRIKE_SECONDS, Driver, Wave, WaveProfile
from plasmid_bench.job.write_wave_roles import Calls, Producer, Task, UnevenJob
from plasmid_bench.meeting import Meeting
from plasmid_bench.report import BenchError, progress
from plasmid_bench.workers import sleep_until


class _Producer(Producer):
    def __init__(self, store: plasmid.Store, *, data: UnevenJob, host: Host, is_victim: bool):
        self._outboxes = host.outboxes()
        mailboxes = None if is_victim else self._outboxes
        super().__init__(store, data=data, worker=host.rank, mailboxes=mailboxes)

    def homes(self, until: float) -> list[tuple[str, str]]:
        """Keeps what was saved by then. Gives the named and the real home, where they differ."""
        self._kept = self.saved(until)
        return [(name, ref.home) for _, name, ref in self._kept if ref.home != name]

    def deal(self, tasks: Sequence[int]) -> dict[int, int]:
        """Shares out every other argument that was kept, and counts each task's."""
        self._hands = collections.defaultdict(list)
        for number, _, ref in self._kept[::2]:
            self._hands[tasks[number // 2 % len(tasks)]].append((number, ref))
        return {task: len(hand) for task, hand in self._hands.items()}

    def mail(self) -> None:
        for task, hand in self._hands.items():
            self._outboxes[task].send(hand)


class _Task(Task):
    def __init__(self, store: plasmid.Store, *, data: UnevenJob, host: Host, expected: int):
        super().__init__(store, data=data, mailbox=host.inbox(), expected=expected)

    def receive(self, count: int) -> list[tuple[int, plasmid.Ref]]:
        return list(zip(*self._mailbox.receive(count, count), strict=True))


class _Driving:
    """Makes a role the driver too, since a host has one worker."""

    def __init__(self, store: plasmid.Store, *, data: UnevenJob, role: partial) -> None:
        self._store, self._data, self._role = store, data, role(store)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._role, name)

    def save(self, copies: int) -> list[str]:
        job, index = Driver(self._store, data=self._data).save(copies)
        return [job.id, str(index)]

    def find(self, job_id: str) -> "plasmid.Job":
        return next(job for job in self._store.jobs() if job.id == job_id)


def measure(
    meeting: Meeting,
    profile: WaveProfile,
    options: Namespace,
    wave: Wave,
    seed: list[int],
    *,
    calm: bool,
) -> dict[str, Any]:
    """Runs the wave once, in step with the other hosts. All return the same figures."""
    with contextlib.ExitStack() as cleanup, meeting.sharing_failures():
        plan = dataclasses.asdict(profile) | dataclasses.asdict(wave) | {"seed": seed}
        plan |= {name: getattr(options, name) for name in ("node_options", "etcd", "against")}
        key = agree(meeting, plan)
        random = np.random.default_rng(seed)
        data = UnevenJob(profile, random, key)
        host = Host(meeting, profile, options, key, cleanup)
        figures = _Run(host, profile, data, wave, wave.victims(profile, random), calm).measure()
    if options.against and not calm:
        seconds = tcp_across_hosts.measure(
            meeting, profile, [data], data.index_bytes, options.patience
        )
        figures["tcp_seconds"] = max(seconds)
    return figures


class _Run:
    def __init__(
        self,
        host: Host,
        profile: WaveProfile,
        data: UnevenJob,
        wave: Wave,
        victims: list[int],
        calm: bool,
    ) -> None:
        self._host, self._profile, self._data = host, profile, data
        self._wave, self._victims, self._calm = wave, victims, calm
        self._is_victim, self._is_producer = host.rank in victims, host.rank in profile.producers
        self._makes_calls = host.is_task or self._is_producer
        spare = range(profile.nodes, len(host.hosts.names) - len(host.site_ranks))
        self._heirs = dict(zip(victims, spare, strict=False))
        self._own: dict[str, Any] = {}  # What this host has to report.

    def measure(self) -> dict[str, Any]:
        host, names = self._host, self._host.hosts.names
        job, index = self._prepare()
        leader = host.find_leader() if self._wave.takes_catalog else None
        goes = not self._calm and (self._is_victim or host.rank == leader)
        cut = host.prepare_cut(*etcd.PORTS * (host.rank == leader)) if goes else None
        start = common_moment(host.meeting)
        struck = start + STRIKE_SECONDS
        progress(f"  the clock runs{', and this host goes' * goes}")
        if self._is_producer:
            heirs = {names[victim]: names[heir] for victim, heir in self._heirs.items()}
            host.worker.tell("run", start, job, names, heirs)
        elif host.is_task:
            host.worker.tell("run", start, index)
        sleep_until(struck)
        if cut:
            self._go(struck, cut)
        elif host.rank in self._heirs.values() and not self._calm:
            host.launch_node()
            self._own["joined_seconds"] = time.monotonic() - struck
        elif self._makes_calls:
            self._note_first_calls(host.answer("the job"), start)
        host.meeting.step("the job")
        if self._wave.is_silent and not self._calm:
            sleep_until(struck + self._wave.late_seconds)
        self._after_the_wave(job, struck + self._wave.notice_seconds)
        if host.is_task and not self._is_victim:
            host.ask("the check", "check")
        return host.meeting.step("the check", self._own, _combine)

    def _prepare(self) -> tuple[Any, plasmid.Ref]:
        host, profile, data = self._host, self._profile, self._data
        rack = host.rank % profile.rack_count
        if not host.has_node and rack == self._victims[0] % profile.rack_count:
            rack = (rack + 1) % profile.rack_count  # It may be the one that falls silent.
        host.start_node(write_wave.store_size(profile, data), f"--rack=rack{rack}")
        role: partial
        if host.is_task:
            expected = int(data.letters_for(self._victims)[host.rank])
            role = partial(_Task, data=data, host=host, expected=expected)
        elif self._is_producer:
            role = partial(_Producer, data=data, host=host, is_victim=self._is_victim)
        else:
            role = partial(Driver, data=data)
        Calls.says_errors = not self._is_victim
        host.start_worker(partial(_Driving, data=data, role=role))
        driver = self._victims[0]
        is_driver = host.rank == driver
        said = host.ask("sealing the index", "save", self._wave.copies) if is_driver else None
        job, index = host.meeting.step("preparing a worker", said, lambda said: said[driver])
        return host.has_node and host.ask("finding the job", "find", job), plasmid.Ref.parse(index)

    def _note_first_calls(self, answer: Any, start: float) -> None:
        if self._is_victim:
            return
        if self._is_producer:
            self._note("scatters", answer)
        else:
            self._note("gathers", answer[0])
            self._note("gets", answer[1])
            self._own["wait"] = max(calls.ended for calls in answer) - start

    def _note(self, kind: str, calls: Calls) -> None:
        self._own[kind] = dataclasses.asdict(calls)

    def _go(self, struck: float, cut: partial) -> None:
        """Returns once this host is gone, and its worker has nothing more to say."""
        host, until = self._host, struck + self._wave.notice_seconds
        host.expect_end()
        is_done = not self._makes_calls
        if host.site and self._wave.notice_seconds:
            host.site.terminate()
        elif self._wave.notice_seconds:
            os.kill(host.node.pid, signal.SIGTERM)
            if not is_done and (is_done := host.worker.connection.poll(until - time.monotonic())):
                host.worker.answer()
            if is_done:
                host.ask("closing", "close")
            while host.node.running and time.monotonic() < until:
                time.sleep(0.05)
            self._own["drained_seconds"] = time.monotonic() - struck
        cut()
        host.site.kill() if host.site else host.node.kill()
        if not is_done:
            host.answer("the job")

    def _after_the_wave(self, job: Any, gone_at: float) -> None:
        """The tasks read every other saved argument between them, and then put."""
        host, meeting = self._host, self._host.meeting
        tasks = [task for task in self._profile.tasks if task not in self._victims]
        hands = {}
        if self._is_producer:
            moved = host.ask("counting", "homes", gone_at if self._is_victim else np.inf)
            gone = set() if self._calm else {host.hosts.names[rank] for rank in self._victims}
            if not self._is_victim:
                self._own["moved"] = [len(moved), sum(name not in gone for name, _ in moved)]
            hands = host.ask("dealing", "deal", tasks)
        counts = meeting.step("dealing", hands, lambda said: _add_up(said, tasks))
        if self._is_producer:
            host.ask("mailing", "mail")
        is_reader = host.rank in tasks
        mail = is_reader and host.ask("receiving", "receive", counts[tasks.index(host.rank)])
        moment = common_moment(meeting)
        if is_reader:
            self._note("reads", host.ask("the later reads", "read", moment, mail))
        moment = common_moment(meeting)
        if is_reader:
            self._note("puts", host.ask("the later puts", "put_results", moment, job))


def _add_up(hands: list[dict], tasks: Sequence[int]) -> list[int]:
    totals: collections.Counter[str] = collections.Counter()
    for hand in hands:
        totals.update({str(task): count for task, count in hand.items()})
    return [totals[str(task)] for task in tasks]


def _combine(hosts: list[dict]) -> dict[str, Any]:
    def each(name: str) -> list:
        return [host[name] for host in hosts if name in host]

    calls = {kind: [Calls(**own) for own in each(kind)] for kind in write_wave.KINDS_OF_CALLS}
    if not (waits := each("wait")):
        raise BenchError("no task survives")
    passed_over, misplaced = np.sum([[0, 0], *each("moved")], axis=0).tolist()
    return write_wave.figures_of(waits, calls, passed_over, misplaced) | {
        name: max(each(name), default=None) for name in ("joined_seconds", "drained_seconds")
    }
