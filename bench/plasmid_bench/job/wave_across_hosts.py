"""One host's part in a wave across machines. The victims remove themselves."""

import contextlib
import dataclasses
import os
import signal
from argparse import Namespace
from functools import partial
from typing import Any

import numpy as np

import plasmid
from plasmid_bench.job import wave as on_one_machine
from plasmid_bench.job.host import Host, agree, common_moment
from plasmid_bench.job.wave import STRIKE_SECONDS, Wave, WaveProfile
from plasmid_bench.job.workload import DRIVER, Job
from plasmid_bench.meeting import Meeting
from plasmid_bench.workers import sleep_until


@dataclasses.dataclass(frozen=True)
class HostsProfile(WaveProfile):
    """Rank 0 has the driver and no task, since its benchmark's port keeps the hosts in step."""

    @property
    def tasks(self) -> range:
        """The nodes whose worker runs a task."""
        return range(1, 1 + self.nodes * 5 // 6)


def victims_of(
    profile: WaveProfile, wave: Wave, machines: list[int], random: np.random.Generator
) -> set[int]:
    """The ranks on the machines that go: the driver's rack, or its machine and random others."""
    count = max(machines) + 1
    if wave.notice_seconds:
        others = 1 + random.permutation(count - 1)
        gone = {0, *others[: max(1, count // 10 - 1)].tolist()}
    else:
        gone = set(range(0, count, profile.rack_count))
    return {rank for rank, machine in enumerate(machines) if machine in gone}


class _Producer(on_one_machine.Producer):
    def __init__(self, store: plasmid.Store, *, data: Job, host: Host) -> None:
        super().__init__(store, data=data, worker=host.rank)
        self._names, self._outboxes = host.hosts.names, host.outboxes()

    def save_and_send(self, job_id: str) -> None:
        (job,) = (job for job in self._store.jobs() if job.id == job_id)
        refs = self.save(job, self._names)
        readers = self._data.reader[self._first : self._end]
        for task, outbox in self._outboxes.items():
            places = np.flatnonzero(readers == task).tolist()
            outbox.send([(self._first + place, refs[place]) for place in places])


class _Task(on_one_machine.Task):
    def __init__(self, store: plasmid.Store, *, data: Job, host: Host) -> None:
        super().__init__(store, data=data)
        self._inbox, self._expected = host.inbox(), int((data.reader == host.rank).sum())

    def receive(self, index: str) -> None:
        numbers, refs = self._inbox.receive(self._expected, self._expected)
        letters = sorted(zip(numbers, refs, strict=True), key=lambda letter: letter[0])
        self.learn(plasmid.Ref.parse(index), letters)


def measure(
    meeting: Meeting,
    profile: WaveProfile,
    options: Namespace,
    wave: Wave,
    seed: list[int],
    *,
    calm: bool,
) -> dict[str, float]:
    """Runs the wave once, in step with the other hosts. All return the same figures."""
    with contextlib.ExitStack() as cleanup, meeting.sharing_failures():
        plan = dataclasses.asdict(profile) | dataclasses.asdict(wave)
        key = agree(meeting, plan | {"seed": seed, "node_options": options.node_options})
        random = np.random.default_rng(seed)
        data = Job(profile, random, np.random.SeedSequence(key))
        machines = meeting.hosts.machines
        host = Host(meeting, profile, options, key, cleanup)
        is_victim = host.rank in victims_of(profile, wave, machines, random)
        rack = machines[host.rank] % profile.rack_count
        host.start_node(on_one_machine.store_size(profile, data), f"--rack=rack{rack}")
        _prepare(host, data, wave.copies)

        start = common_moment(meeting)
        if host.is_task:
            host.ask("starting", "begin", start)
            host.worker.tell("read", start + STRIKE_SECONDS)
        if is_victim and not calm:
            _vanish(host, wave, start + STRIKE_SECONDS)
        timed = host.is_task and not is_victim
        own: list[Any] = [host.answer("the first reads") - start] if timed else []
        meeting.step("the first reads")
        late = max(start + wave.late_seconds, common_moment(meeting))
        if timed:
            own.append(host.ask("the later reads", "read", late) - late)
        meeting.step("the later reads")
        if timed:
            own.append(host.ask("the check", "check"))
        return meeting.step("the check", own, _combine)


def _combine(hosts: list[list]) -> dict[str, float]:
    return on_one_machine.figures_of(*zip(*filter(None, hosts), strict=True))


def _prepare(host: Host, data: Job, copies: int) -> None:
    """Saves all the objects, and gives the tasks their refs."""
    names = None
    if host.rank == DRIVER:
        host.start_worker(partial(on_one_machine.Driver, data=data))
        job, index = host.ask("sealing the index", "save", copies)
        names = [job.id, str(index)]
    else:
        host.start_worker(partial(_Task if host.is_task else _Producer, data=data, host=host))
    job_id, index = host.meeting.step("preparing a worker", names, lambda said: said[DRIVER])
    if host.is_task:
        host.ask("receiving the refs", "receive", index)
    elif host.rank != DRIVER:
        host.ask("scattering", "save_and_send", job_id)
    host.meeting.step("saving the arguments")


def _vanish(host: Host, wave: Wave, moment: float) -> None:
    """Ends with the node cut off, or frozen."""
    cut = host.prepare_cut()
    host.expect_end()
    sleep_until(moment)
    if wave.notice_seconds:
        os.kill(host.node.pid, signal.SIGTERM)
        sleep_until(moment + wave.notice_seconds)
    os.kill(host.node.pid, signal.SIGSTOP)
    cut()
