"""One host's part in a run of the main job across machines: its node, its worker, its figures."""

import contextlib
import dataclasses
import os
import secrets
import socket
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np

import plasmid
from plasmid import _native, launch
from plasmid_bench import machine
from plasmid_bench.faults.cut import Cutter
from plasmid_bench.hosts import Hosts
from plasmid_bench.job import one_run
from plasmid_bench.job.roles import Driver, Producer, Task
from plasmid_bench.job.workload import DRIVER, Profile, Workload
from plasmid_bench.mailbox import Inbox, Outbox
from plasmid_bench.meeting import Meeting
from plasmid_bench.report import BenchError, describe_size, progress
from plasmid_bench.workers import Worker, sleep_until

_NOTICE_SECONDS = 0.2  # From announcing the start to the start; more for more hosts.
_NOTICE_SECONDS_A_HOST = 0.005
_DIALS_AT_ONCE = 64
_SHARED_OPTIONS = ("mode", "runs", "seed", "batch", "gather", "node_options")


def measure(
    meeting: Meeting, profile: Profile, options: Namespace, number: int, warm: bool, variant: str
) -> one_run.Figures:
    """Runs the workload once, in step with the other hosts. All return the same figures."""
    with contextlib.ExitStack() as cleanup, meeting.sharing_failures():
        plan = {name: getattr(options, name) for name in _SHARED_OPTIONS}
        plan |= dataclasses.asdict(profile)
        # Every host draws the workload for itself, and numpy does not promise the same draws.
        plan |= {"version of numpy": np.__version__, "version of plasmid": plasmid.__version__}
        key = meeting.step("joining", plan, partial(_agree, meeting.hosts))
        workload = Workload(profile, options.seed, number, warm=warm, key=key)
        host = _Host(meeting, workload, options, cleanup)
        host.start_worker(key)
        own = host.run_clock(faulty=variant == profile.fault)
        progress("  the clock has stopped; checking")
        own["checked_bytes"] = host.check()
        figures = meeting.step("the check", own, partial(_combine, workload))
        progress(f"  {one_run.headline(figures)}")
        progress(f"  all {describe_size(figures['checked_bytes'])} are right")
        return figures


def _agree(hosts: Hosts, plans: list[dict]) -> int:
    """Returns a new key for the run's bytes, if all hosts mean to run the same."""
    for rank, plan in enumerate(plans):
        for name, ours in plans[0].items():
            if (theirs := plan.get(name)) != ours:
                raise BenchError(f"{name} is {ours} here, but {theirs} on {hosts.describe(rank)}")
    return secrets.randbits(128)


def _combine(workload: Workload, hosts: list[dict]) -> one_run.Figures:
    phases = [host["phases"] for host in hosts if host["phases"]]  # Tasks', then producers'.
    usage = {name: sum(host["usage"][name] for host in hosts) for name in hosts[0]["usage"]}
    checked = one_run.require_all_bytes(workload, sum(host["checked_bytes"] for host in hosts))
    return one_run.figures_of(workload, phases, usage) | {
        "largest_node_private_bytes": max(host["node_private_bytes"] for host in hosts),
        "checked_bytes": checked,
        "clock_error_seconds": max(host["clock_error_seconds"] for host in hosts),
    }


class _Host:
    """Starts the node. It and the worker last until `cleanup` is closed."""

    def __init__(
        self,
        meeting: Meeting,
        workload: Workload,
        options: Namespace,
        cleanup: contextlib.ExitStack,
    ) -> None:
        self._meeting = meeting
        self._hosts = meeting.hosts
        self._rank = meeting.hosts.rank
        self._workload = workload
        self._options = options
        self._cleanup = cleanup
        self._is_task = self._rank in workload.profile.tasks
        self._is_victim = self._rank in workload.profile.victims
        self._memory_before = machine.available_memory()
        self._node = self._start_node()
        self._worker: Worker | None = None

    def start_worker(self, key: int) -> None:
        """Does all that may happen before the clock."""
        listener = self._cleanup.enter_context(self._hosts.listen()) if self._is_task else None
        self._meeting.step("starting a node")
        self._worker = Worker("the worker", self._node.socket, partial(self._role, listener, key))
        self._cleanup.callback(self._worker.wait)
        self._cleanup.callback(self._worker.kill)
        self._answer("preparing the worker")
        index = self._ask("sealing the index", "index") if self._rank == DRIVER else None
        index = self._meeting.step(
            "preparing a worker", index and bytes(index).hex(), lambda refs: refs[DRIVER]
        )
        if self._is_task:
            ref = index and plasmid.Ref.from_bytes(bytes.fromhex(index))
            self._ask("fetching the index", "learn_index", ref, self._workload.warm)
        self._meeting.step("learning of the index")

    def run_clock(self, *, faulty: bool) -> dict[str, Any]:
        """Returns this host's own figures, once every host's worker is done."""
        offset, error = self._meeting.clock_offset()
        notice = _NOTICE_SECONDS + _NOTICE_SECONDS_A_HOST * len(self._hosts.names)
        start = offset + self._meeting.step(
            "comparing clocks", None, lambda _: time.monotonic() + notice
        )
        with machine.Sampler(machine.available_memory, 0.1) as memory:
            if self._rank != DRIVER:
                self._worker.tell("run", start)
            sleep_until(start)
            before = self._cpu_seconds()
            progress("  the clock runs")
            if faulty and self._is_victim:
                self._suffer_fault(start + self._workload.fault_seconds())
            phases = {} if self._rank == DRIVER or self._is_victim else self._answer("the job")
            for phase, seconds in phases.items():
                progress(f"  here, {phase.replace('_', ' ')} after {seconds:.2f} s")
            self._meeting.step("the job")  # A host that is done still serves the others.
            usage = {name: spent - before[name] for name, spent in self._cpu_seconds().items()}
        usage["peak_memory_gb"] = (self._memory_before - min(memory.samples)) / 1e9
        return {
            "phases": phases,
            "usage": usage,
            "node_private_bytes": machine.private_memory(self._node.pid),
            "clock_error_seconds": error,
        }

    def check(self) -> int:
        """Compares all that this host's task holds with what was put."""
        return self._ask("the check", "check") if self._is_task and not self._is_victim else 0

    def _suffer_fault(self, moment: float) -> None:
        """Freezes the node or cuts its port off. The benchmark's own port goes on working."""
        cutter = None
        if self._workload.profile.fault == "cut-relay":
            driver = socket.gethostbyname(self._hosts.names[DRIVER].partition(":")[0])
            cutter = Cutter(driver, self._hosts.own_address()[1])
        sleep_until(moment)
        if cutter:
            self._cleanup.enter_context(cutter.cut("cut"))
        else:
            self._node.freeze()

    def _start_node(self) -> launch.Node:
        store = one_run.store_sizes(self._workload, self._options.batch)[self._rank]
        given = self._options.node_options
        own_store = any(option.partition("=")[0] == "--store" for option in given)
        directory = self._cleanup.enter_context(launch.scratch_directory())
        (directory / "peers").write_text("".join(f"{name}\n" for name in self._hosts.names))
        options = [
            f"--advertise={self._hosts.names[self._rank]}",
            f"--peers={directory / 'peers'}",
            f"--secret-file={self._hosts.secret_file}",
            f"--exit-with={os.getpid()}",
            *([] if own_store else [f"--store={store}"]),
            *given,
        ]
        progress("  starting the node")
        node = launch.Node(directory, 0, "{}:{}".format(*self._hosts.own_address()), options)
        node.log = self._options.node_log or node.log
        node.start()
        self._cleanup.callback(node.kill)
        node.wait_until_ready()

        def report_end() -> None:
            said = "\n".join(node.log.read_text(errors="replace").splitlines()[-3:])
            raise BenchError(f"the node ended with status {node.process.wait()}\n{said}".strip())

        ended = _native.pidfd_open(node.pid)
        self._cleanup.callback(os.close, ended)
        self._cleanup.enter_context(self._meeting.watching(ended, report_end))
        return node

    def _role(self, listener: socket.socket | None, key: int, store: plasmid.Store) -> object:
        hosts, rank, options = self._hosts, self._rank, self._options
        profile, (job,) = self._workload.profile, self._workload.jobs

        def password(producer: int, task: int) -> bytes:
            return hosts.proof(key, producer, task).encode()

        def open_outbox(task: int) -> Outbox:
            return Outbox(hosts.connect(task, options.patience), password(rank, task))

        if rank == DRIVER:
            return Driver(store, job=job)
        if self._is_task:
            inbox = Inbox(listener, (password(producer, rank) for producer in profile.producers))
            delay, eager = float(self._workload.start_delays[rank]), options.gather == "eager"
            return Task(store, job=job, worker=rank, mailbox=inbox, delay=delay, eager=eager)
        with ThreadPoolExecutor(_DIALS_AT_ONCE) as pool:
            boxes = dict(zip(profile.tasks, pool.map(open_outbox, profile.tasks), strict=True))
        return Producer(
            store, job=job, worker=rank, names=hosts.names, mailboxes=boxes, batch=options.batch
        )

    def _ask(self, what: str, method: str, *arguments: object) -> Any:
        self._worker.tell(method, *arguments)
        return self._answer(what)

    def _answer(self, what: str) -> Any:
        self._meeting.wait_for(self._worker.connection, what)
        return self._worker.answer()

    def _cpu_seconds(self) -> dict[str, float]:
        return {
            "cpu_seconds": machine.busy_seconds(),
            "node_cpu_seconds": machine.cpu_seconds([self._node.pid]),
            "worker_cpu_seconds": machine.cpu_seconds([self._worker.pid]),
        }
