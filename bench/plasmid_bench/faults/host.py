"""One host of a round: runs a node and its workers, and does its own share of the faults."""

import contextlib
import dataclasses
import itertools
import multiprocessing
import os
import random
import signal
import socket
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import plasmid
from plasmid import launch
from plasmid_bench.faults import damage, stalls
from plasmid_bench.faults.client import Client
from plasmid_bench.faults.cut import Cutter
from plasmid_bench.faults.plan import (
    CUTS,
    DRAIN_PATIENCE,
    INFLIGHT_BYTES,
    QUOTA_BYTES,
    WORKERS_PER_HOST,
    Fault,
    Plan,
    now,
)
from plasmid_bench.faults.record import Recorder
from plasmid_bench.faults.traffic import NOISE_BYTES, Traffic
from plasmid_bench.report import progress
from plasmid_bench.workers import follow

_POLL_SECONDS = 0.05
_FLIPS_PER_POLL = 0.15
_WIPES_PER_POLL = 0.002


def fork(target: Callable[[], object]) -> multiprocessing.Process:
    """Runs `target` in a process that ends with this one."""
    parent = os.getpid()

    def child() -> None:
        follow(parent)
        target()

    process = multiprocessing.get_context("fork").Process(target=child)
    process.start()
    return process


def _with_common(plan: Plan, options: Sequence[str]) -> list[str]:
    return [f"--timeout={plan.timeout * 1000:.0f}ms", f"--exit-with={os.getpid()}", *options]


@contextlib.contextmanager
def running_catalog(plan: Plan, records: Path, node_options: Sequence[str]) -> Iterator[None]:
    """It suffers no faults here. The promise check has those."""
    with launch.scratch_directory() as scratch:
        catalog = launch.Catalog(scratch, plan.catalog, _with_common(plan, node_options))
        catalog.log = records / catalog.log.name
        try:
            catalog.begin()
            yield
        finally:
            launch.stop([catalog])


def run_host(plan: Plan, rank: int, records: Path, node_options: Sequence[str]) -> None:
    """Returns at the plan's end."""
    with launch.scratch_directory() as scratch, contextlib.ExitStack() as cleanup:
        options = [f"--store={plan.store_bytes}", f"--inflight={INFLIGHT_BYTES}"]
        options += launch.options_for_nodes(_with_common(plan, node_options), plan.catalog)
        if rank % 3 == 0:  # Links this slow would never make a node add threads.
            options.insert(0, "--threads=3")
        if plan.scarce:  # In memory, since the stalls of a shared disk could not be measured.
            spill_dir = cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
            options += [f"--spill-dir={spill_dir}", f"--quota={QUOTA_BYTES}"]
        node = launch.Node(scratch, rank, plan.node_name(rank), options)
        node.log = records / node.log.name
        host = _Host(plan, rank, records, node)
        cleanup.callback(host.kill_all)
        host.run()


class _Worker(NamedTuple):
    name: str
    process: multiprocessing.Process


class _Host:
    def __init__(self, plan: Plan, rank: int, records: Path, node: launch.Node) -> None:
        self._plan = plan
        self._rank = rank
        self._records = records
        self._node = node
        self._recorder = Recorder(records, f"host-{rank}")
        self._noise = memoryview(random.Random(rank).randbytes(NOISE_BYTES))
        self._cutter = Cutter(plan.addresses[rank - 1], plan.port) if plan.cuts else None
        self._mail = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(WORKERS_PER_HOST)]
        for slot, mail in enumerate(self._mail):
            mail.bind(plan.mail_address(rank, slot))
        self._draw = random.Random(f"{plan.seed} {rank} damage")
        self._serials = itertools.count()
        self._workers: list[_Worker] = []
        self._slots: dict[int, _Worker] = {}

    def run(self) -> None:
        self._write("host", plan=dataclasses.asdict(self._plan))
        self._start_node()
        threading.Thread(target=self._watch_stalls, daemon=True).start()
        for fault in self._plan.faults(self._rank):
            self._wait_until(fault.at)
            self._drain(fault) if fault.kind == "drain" else self._inflict(fault)
        self._wait_until(self._plan.end)
        self._write("end", at=now())
        self._node.process.send_signal(signal.SIGINT)
        if status := self._node.process.wait(launch.START_SECONDS):
            self._write("crash", what=f"the node stopped with status {status}")

    def kill_all(self) -> None:
        for worker in self._workers:
            worker.process.kill()
        if self._node.running:
            self._node.kill()

    def _write(self, event: str, **fields: object) -> None:
        self._recorder.write(event, host=self._rank, **fields)

    def _watch_stalls(self) -> None:
        stalls.watch(
            lambda: [self._node.pid, *(worker.process.pid for worker in self._workers)],
            lambda start, end: self._write("stall", start=start, end=end),
        )

    def _inflict(self, fault: Fault) -> float | None:
        """Records when the fault may have begun, had begun, may have ended and had ended.

        Returns the third of these.
        """
        worker = self._slots.get(fault.slot) if fault.kind.endswith("worker") else None
        if fault.kind.endswith("worker") and worker is None:
            return None
        times = [now()]
        with self._cutter.cut(fault.kind) if fault.kind in CUTS else self._harm(fault.kind, worker):
            times.append(now())
            time.sleep(fault.seconds)
            times.append(now())
        self._write("fault", kind=fault.kind, worker=worker and worker.name, times=[*times, now()])
        return times[-1]

    def _drain(self, fault: Fault) -> None:
        """Restarts the node if its drain succeeds, and otherwise puts it back in service."""
        times, kind = [now()], "drain"
        with plasmid.connect(self._node.socket) as store:
            try:
                store.drain(force=True, patience=DRAIN_PATIENCE * self._plan.timeout)
            except plasmid.Error as error:
                kind = "failed drain"
                progress(f"host {self._rank}: {error}")
                store.resume()
        times.append(now())
        if kind == "drain":
            time.sleep(self._draw.choice([0, self._plan.timeout / 4]))
            times.append(self._inflict(fault._replace(kind="kill node")))
        self._write("fault", kind=kind, worker=None, times=[*times[:2], times[-1], now()])

    def _flip_bit(self) -> None:
        if files := damage.nameless_files(self._node.pid):
            (path, directory), start = self._draw.choice(files), now()
            if tag := damage.flip_bit(path, self._draw):
                in_memory = directory == Path("/dev/shm")
                self._write("flip", tag=tag, in_memory=in_memory, start=start, end=now())

    def _wipe_disk(self) -> None:
        """Reads of what was spilled then fail, or give zeros once the file has grown again."""
        for path, directory in damage.nameless_files(self._node.pid):
            if directory != Path("/dev/shm"):
                start = now()
                os.truncate(path, 0)
                self._write("wipe", start=start, end=now())

    @contextlib.contextmanager
    def _harm(self, kind: str, worker: _Worker | None) -> Iterator[None]:
        if kind == "kill node":
            self._node.kill()
            yield
            self._start_node()
        elif kind == "freeze node":
            self._node.freeze()
            yield
            self._node.thaw()
        elif kind == "kill worker":
            worker.process.kill()
            worker.process.join()
            self._workers.remove(worker)
            yield
        else:
            os.kill(worker.process.pid, signal.SIGSTOP)
            os.waitid(os.P_PID, worker.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            yield
            os.kill(worker.process.pid, signal.SIGCONT)

    def _start_node(self) -> None:
        self._node.start()
        self._node.wait_until_ready()
        self._write("ready", at=now(), pid=self._node.pid)
        self._slots.clear()  # The last node's workers find out for themselves, and leave.

    def _wait_until(self, moment: float) -> None:
        while True:
            self._reap()
            if self._plan.scarce and self._draw.random() < _FLIPS_PER_POLL:
                self._flip_bit()
            if self._plan.bad_disks and self._draw.random() < _WIPES_PER_POLL:
                self._wipe_disk()
            for slot in range(WORKERS_PER_HOST):
                # Slot 0 reports the node's memory at the end, even after a slow restart.
                last = self._plan.end - self._plan.timeout if slot == 0 else self._plan.traffic_ends
                if slot not in self._slots and self._plan.start <= now() < last:
                    self._start_worker(slot)
            if now() >= moment:
                return
            time.sleep(max(0, min(_POLL_SECONDS, moment - now())))

    def _reap(self) -> None:
        if not self._node.running:
            self._write("crash", what=f"the node ended with status {self._node.process.returncode}")
            self._start_node()
        for worker in [worker for worker in self._workers if not worker.process.is_alive()]:
            self._workers.remove(worker)
            if status := worker.process.exitcode:
                self._write("crash", what=f"worker {worker.name} ended with status {status}")
        self._slots = {slot: w for slot, w in self._slots.items() if w in self._workers}

    def _start_worker(self, slot: int) -> None:
        name = f"{self._rank}.{next(self._serials)}"
        self._slots[slot] = _Worker(name, fork(lambda: self._work(name, slot)))
        self._workers.append(self._slots[slot])

    def _work(self, name: str, slot: int) -> None:
        """A worker's life. At the end the one in slot 0 frees its objects, and the others close."""
        threading.excepthook = _crash
        plan, node_is_alive = self._plan, Path(f"/proc/{self._node.pid}").exists
        try:
            store = plasmid.connect(self._node.socket, reconnect=False)  # A worker is one owner.
        except plasmid.NodeUnreachable:
            return
        if not node_is_alive():  # Then it is not known which node answered.
            return
        recorder = Recorder(self._records, f"worker-{name}")
        recorder.write("worker", worker=name, host=self._rank, node_pid=self._node.pid)
        client = Client(store, recorder, plan, self._rank, name)
        traffic = Traffic(client, plan, self._mail[slot], self._noise, name)
        traffic.run(lambda: now() < plan.traffic_ends and node_is_alive())
        stays = slot == 0 and node_is_alive()
        traffic.free_all() if stays else client.close()
        traffic.release_views()
        recorder.write("done", worker=name, at=now())
        while stays and now() < plan.end - plan.timeout / 2:
            client.sweep()
            client.stats()
            time.sleep(plan.timeout / 8)


def _crash(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(1)
