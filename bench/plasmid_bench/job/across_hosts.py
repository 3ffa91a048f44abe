"""One host's part in a run of the main job across machines: its node, its worker, its figures."""

import contextlib
import dataclasses
from argparse import Namespace
from functools import partial
from typing import Any

import numpy as np

import plasmid
from plasmid_bench import machine
from plasmid_bench.faults.cut import Cutter, device_to
from plasmid_bench.job import breakdown, one_run, tcp_across_hosts
from plasmid_bench.job.host import Host, agree, common_moment
from plasmid_bench.job.roles import Driver, Producer, Task
from plasmid_bench.job.workload import DRIVER, Profile, Workload
from plasmid_bench.meeting import Meeting
from plasmid_bench.report import describe_size, progress
from plasmid_bench.workers import sleep_until

_SHARED_OPTIONS = (
    *("mode", "runs", "seed", "batch", "gather"),
    *("node_options", "etcd", "against", "timeline"),
)


def measure(
    meeting: Meeting, profile: Profile, options: Namespace, number: int, warm: bool, variant: str
) -> dict[str, Any]:
    """Runs the workload once, in step with the other hosts. All return the same numbers."""
    with contextlib.ExitStack() as cleanup, meeting.sharing_failures():
        plan = {name: getattr(options, name) for name in _SHARED_OPTIONS}
        key = agree(meeting, plan | dataclasses.asdict(profile))
        workload = Workload(profile, options.seed, number, warm=warm, key=key)
        if variant == "tcp":
            return _over_tcp(meeting, workload, options.patience)
        host = _Host(meeting, workload, options, key, cleanup)
        if not host.has_node:
            host.start_node(0)
            return meeting.stand_by(until="the check")
        host.prepare()
        own = host.run_clock(faulty=variant == profile.fault)
        progress("  the clock has stopped; checking")
        records: list[breakdown.Record] = []
        if options.timeline:
            meeting.step("the records", own.pop("record"), records.extend)
        if records := records[: profile.nodes]:
            breakdown.print_tables(records, profile.rate)
        own["checked_bytes"] = host.check()
        figures = meeting.step("the check", own, partial(_combine, workload))
        progress(f"  {one_run.headline(figures)}")
        progress(f"  all {describe_size(figures['checked_bytes'])} are right")
        return figures | ({"hosts": records} if records else {})


def _over_tcp(meeting: Meeting, workload: Workload, patience: float) -> one_run.Figures:
    profile, index_bytes = workload.profile, workload.moving_index_bytes
    seconds = tcp_across_hosts.measure(meeting, profile, workload.jobs, index_bytes, patience)
    return one_run.wait_figures(workload, np.array(seconds)[profile.healthy_tasks])


def _combine(workload: Workload, hosts: list[dict]) -> one_run.Figures:
    hosts = hosts[: workload.profile.nodes]
    phases = [host["phases"] for host in hosts if host["phases"]]  # Tasks', then producers'.
    usage = {name: sum(host["usage"][name] for host in hosts) for name in hosts[0]["usage"]}
    checked = one_run.require_all_bytes(workload, sum(host["checked_bytes"] for host in hosts))
    return one_run.figures_of(workload, phases, usage) | {
        "largest_node_private_bytes": max(host["node_private_bytes"] for host in hosts),
        "checked_bytes": checked,
        "clock_error_seconds": max(host["clock_error_seconds"] for host in hosts),
    }


class _Host(Host):
    def __init__(
        self,
        meeting: Meeting,
        workload: Workload,
        options: Namespace,
        key: int,
        cleanup: contextlib.ExitStack,
    ) -> None:
        super().__init__(meeting, workload.profile, options, key, cleanup)
        self._workload = workload
        self._is_victim = self.rank in workload.profile.victims
        self._memory_before = machine.available_memory()

    def prepare(self) -> None:
        """Does all that may happen before the clock."""
        self.start_node(one_run.store_sizes(self._workload, self._options.batch)[self.rank])
        self.start_worker(self._role)
        names = None
        if self.rank == DRIVER:
            index, job = self.ask("sealing the index", "index"), self.ask("naming the job", "job")
            names = [index and bytes(index).hex(), job and job.id]
        index, job = self.meeting.step("preparing a worker", names, lambda said: said[DRIVER])
        if self.is_task:
            ref = index and plasmid.Ref.from_bytes(bytes.fromhex(index))
            self.ask("fetching the index", "learn_index", ref, self._workload.warm)
        elif self.rank != DRIVER:
            self.ask("finding the job", "learn_job", job)
        self.meeting.step("learning of the index")

    def run_clock(self, *, faulty: bool) -> dict[str, Any]:
        """Returns this host's own figures, once every host's worker is done."""
        _, error = self.meeting.clock_offset()
        start = common_moment(self.meeting)
        with (
            machine.Sampler(machine.available_memory, 0.1) as memory,
            self._recording(start) as record,
        ):
            if self.rank != DRIVER:
                self.worker.tell("run", start)
            sleep_until(start)
            before = self._cpu_seconds()
            progress("  the clock runs")
            if faulty and self._is_victim:
                self._suffer_fault(start + self._workload.fault_seconds())
            phases = {} if self.rank == DRIVER or self._is_victim else self.answer("the job")
            for phase, seconds in phases.items():
                progress(f"  here, {phase.replace('_', ' ')} after {seconds:.2f} s")
            self.meeting.step("the job")  # A host that is done still serves the others.
            usage = {name: spent - before[name] for name, spent in self._cpu_seconds().items()}
        usage["peak_memory_gb"] = (self._memory_before - min(memory.samples)) / 1e9
        if self._options.timeline:
            calls = self.ask("timing", "call_seconds") if phases else []
            record |= {"phases": phases, "call_seconds": np.round(calls, 4).tolist()}
        return {
            "record": record,
            "phases": phases,
            "usage": usage,
            "node_private_bytes": machine.private_memory(self.node.pid),
            "clock_error_seconds": error,
        }

    def _recording(self, start: float) -> contextlib.AbstractContextManager[breakdown.Record]:
        if not self._options.timeline:
            return contextlib.nullcontext({})
        return breakdown.recording(
            start, device_to(self.elsewhere()), self.node.pid, self.worker.pid
        )

    def check(self) -> int:
        """Compares all that this host's task holds with what was put."""
        return self.ask("the check", "check") if self.is_task and not self._is_victim else 0

    def _suffer_fault(self, moment: float) -> None:
        """Freezes the node or cuts its port off. The benchmark's own port goes on working."""
        cutter = None
        if self._workload.profile.fault == "cut-relay":
            cutter = Cutter(self.elsewhere(), self.hosts.own_address()[1])
        sleep_until(moment)
        if cutter:
            self._cleanup.enter_context(cutter.cut("cut"))
        else:
            self.node.freeze()

    def _role(self, store: plasmid.Store) -> object:
        rank, options, (job,) = self.rank, self._options, self._workload.jobs
        if rank == DRIVER:
            return Driver(store, job=job, copies=self._workload.profile.job_copies)
        if self.is_task:
            delay, eager = float(self._workload.start_delays[rank]), options.gather == "eager"
            return Task(store, job=job, worker=rank, mailbox=self.inbox(), delay=delay, eager=eager)
        names, boxes = self.hosts.names, self.outboxes()
        return Producer(
            store, job=job, worker=rank, names=names, mailboxes=boxes, batch=options.batch
        )

    def _cpu_seconds(self) -> dict[str, float]:
        return {
            "cpu_seconds": machine.busy_seconds(),
            "node_cpu_seconds": machine.cpu_seconds([self.node.pid]),
            "worker_cpu_seconds": machine.cpu_seconds([self.worker.pid]),
        }
