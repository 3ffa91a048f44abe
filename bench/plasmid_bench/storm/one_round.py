"""One round: fresh nodes, the job under its faults, an audit after they end, and the clean-up."""

import contextlib
import multiprocessing
import multiprocessing.connection
import os
import shutil
import signal
import subprocess
import time
from argparse import Namespace
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

import plasmid
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.faults.record import Recorder
from plasmid_bench.job.workload import DRIVER, Workload
from plasmid_bench.mailbox import Mailbox
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import BenchError, progress
from plasmid_bench.storm import plan
from plasmid_bench.storm.judge import EMPTY_WITHIN, hang_limit, leftovers
from plasmid_bench.storm.roles import ENVELOPE, Driver, Producer, Shared, Task, now
from plasmid_bench.workers import Worker, ask_all, sleep_until, start_together

_CALLS_IN_A_ROW = 4  # A scatter and a gather, and each of them again.


def _store_sizes(workload: Workload) -> list[int]:
    """Leaves room for second copies, repairs and staging, so that no StoreFull is justified.

    A node that is three quarters full declines further copies. If most did, the copies would pile
    up on the few whose tasks have no index yet, and take the room that the index needs.
    """
    held = workload.stored_bytes() - workload.needed_bytes()
    sizes = workload.stored_bytes() + np.median(held) + workload.produced_bytes()
    return [store_for(int(size / 0.75)) for size in sizes]


class Round:
    def __init__(
        self,
        name: str,
        network: Network | Loopback,
        workload: Workload,
        options: Namespace,
        records: Path,
    ) -> None:
        self._network, self._workload, self._options = network, workload, options
        self._records, self._recorder = records, Recorder(records, "round")
        profile, timeout = workload.profile, options.timeout
        wire_limit = workload.wire_limit() if profile.rate else 0
        self._recorder.write("settings", timeout=timeout, wire_limit=wire_limit)
        self._patience = _CALLS_IN_A_ROW * hang_limit(timeout, wire_limit)
        self._faults = plan.faults(
            name,
            options.seed,
            nodes=profile.nodes,
            share=options.victims,
            timeout=timeout,
            wire_limit=wire_limit,
            cuts=bool(profile.rate),
        )
        self._pids = multiprocessing.RawArray("i", profile.nodes)

    def run(self) -> None:
        node_options = [f"--timeout={self._options.timeout}s", *self._options.node_options]
        with Cluster(self._network, _store_sizes(self._workload), node_options) as self._cluster:
            self._pids[:] = self._cluster.pids
            workers = self._start_workers()
            progress(f"  the job runs under {len(self._faults)} faults")
            start = start_together(workers, "run")
            self._recorder.write("start", at=start, load=os.getloadavg()[0])
            with ThreadPoolExecutor(len(self._faults) + 1) as threads:
                list(threads.map(partial(self._inflict, start), self._faults))
            if (
                self._await(workers)
                and self._ask(workers, "audit")
                and self._ask(workers, "finish")
            ):
                self._wait_until_empty()
            self._stop_nodes()

    def _start_workers(self) -> list[Worker]:
        cluster, profile, (job,) = self._cluster, self._workload.profile, self._workload.jobs
        sockets = [node.socket for node in cluster.nodes]
        index_bytes = bytes(job.index_noise.read(0, job.index_bytes))
        shared = Shared(
            job,
            index_bytes,
            cluster.names,
            sockets,
            self._pids,
            self._options.timeout,
            self._records,
        )

        def start(role: type, node: int, **more: object) -> Worker:
            return cluster.start_worker(node, partial(role, shared=shared, node=node, **more))

        expected = np.bincount(job.task, minlength=profile.nodes).tolist()
        with contextlib.ExitStack() as stack:
            mailboxes = {
                node: stack.enter_context(contextlib.closing(Mailbox(expected[node], ENVELOPE)))
                for node in profile.tasks
            }
            driver = start(Driver, DRIVER)
            tasks = [start(Task, node, mailbox=mailboxes[node]) for node in profile.tasks]
            producers = [start(Producer, node, mailboxes=mailboxes) for node in profile.producers]
        cluster.wait_for_workers()
        if (index := driver.ask("index")) is None:
            raise BenchError(f"the index could not be put: see {self._records}")
        ask_all(tasks, "learn_index", index)
        return [driver, *tasks, *producers]

    def _inflict(self, start: float, fault: plan.Fault) -> None:
        """Records four times: it may have begun, had begun, may have ended, and had ended."""
        node, kind = self._cluster.nodes[fault.node], fault.kind
        if kind == "kill":
            begin, end = partial(self._kill, fault.node), partial(self._restart, fault.node)
        elif kind == "pause":
            begin, end = node.freeze, node.thaw
        else:
            ways = {"sending": kind != "cut receiving", "receiving": kind != "cut sending"}
            begin = partial(self._network.cut, fault.node, **ways)
            end = partial(self._network.heal, fault.node)
        sleep_until(start + fault.at)
        times = [now()]
        begin()
        times.append(now())
        sleep_until(times[0] + fault.seconds)
        times.append(now())
        end()
        self._recorder.write("fault", kind=kind, node=fault.node, times=[*times, now()])

    def _kill(self, number: int) -> None:
        node = self._cluster.nodes[number]
        if not node.running:
            self._recorder.write("crash", text=f"node {number}: status {node.process.returncode}")
        node.kill()

    def _restart(self, number: int) -> None:
        node = self._cluster.nodes[number]
        with self._network.inside(number):
            node.start()
        node.wait_until_ready()
        self._pids[number] = node.pid

    def _ask(self, workers: Sequence[Worker], method: str) -> bool:
        progress(f"  {method}")
        for worker in workers:
            worker.tell(method)
        return self._await(workers)

    def _await(self, workers: Sequence[Worker]) -> bool:
        """Whether every worker has answered in time."""
        busy, deadline = {worker.connection: worker for worker in workers}, now() + self._patience
        while busy and (ready := multiprocessing.connection.wait(busy, max(0, deadline - now()))):
            for connection in ready:
                try:
                    busy.pop(connection).answer()
                except BenchError as error:
                    self._recorder.write("crash", text=str(error))
                    return False
        self._recorder.write("stage", at=now(), unfinished=len(busy))
        return not busy

    def _wait_until_empty(self) -> None:
        progress("  waiting for the stores to empty")
        began = now()
        deadline = began + EMPTY_WITHIN * self._options.timeout
        for number, node in enumerate(self._cluster.nodes):
            try:
                with plasmid.connect(node.socket) as store:
                    while leftovers(stats := store.stats()) and now() < deadline:
                        time.sleep(0.05)
            except plasmid.Error as error:
                stats = {"error": str(error)}
            self._recorder.write("final", node=number, start=began, end=now(), stats=stats)

    def _stop_nodes(self) -> None:
        nodes = self._cluster.nodes
        early = {node for node in nodes if not node.running}
        for node in nodes:
            node.process.send_signal(signal.SIGINT)
        deadline = now() + self._patience
        for number, node in enumerate(nodes):
            with contextlib.suppress(subprocess.TimeoutExpired):
                node.process.wait(max(0, deadline - now()))
            if (status := node.process.returncode) != 0 or node in early:
                self._recorder.write("crash", text=f"node {number}: status {status}")
            shutil.copy(node.log, self._records)
