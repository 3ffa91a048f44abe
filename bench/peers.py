"""Times UCX, Mooncake or Valkey where each is strongest, and prints its figures as JSON.

They run on the loopback of a network namespace of their own, which needs root. Plasmid's side is
`plasmid bench links --cases pair` and `plasmid bench node`. See docs/benchmarks.md.
"""

import argparse
import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from plasmid_bench import options as parse
from plasmid_bench.network import Loopback, can_make_namespaces
from plasmid_bench.noise import Noise
from plasmid_bench.report import BenchError
from plasmid_bench.workers import Worker, answers, ask_all, sleep_until, start_together

HOST, PORT = "127.0.0.1", 7000
PATIENCE_SECONDS = 60
PIECES = 96  # Of the large object.
# As in `plasmid bench node`.
SERVERS, WORKERS, BATCHES, BATCH, SMALL = 3, 8, 10, 4000, 1000

Figures = dict[str, float]


class Processes(contextlib.ExitStack):
    """Those started here end with the `with` block, or with this process."""

    def program(self, *command: str) -> subprocess.Popen[str]:
        command = ("setpriv", "--pdeathsig=KILL", *command)
        process = self.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.callback(process.kill)
        return process

    def server(self, port: int, *command: str) -> None:
        """Returns once the program listens."""
        process, deadline = self.program(*command), time.monotonic() + PATIENCE_SECONDS
        while not subprocess.check_output(["ss", "-Hltn", f"sport = {port}"]):
            if process.poll() is not None or time.monotonic() > deadline:
                raise BenchError(f"{command[0]} did not start")
            time.sleep(0.01)

    def worker(self, role: Callable[[], object]) -> Worker:
        worker = Worker("a peer's worker", "", lambda _: role(), connect=lambda _: None)
        self.callback(worker.wait)
        self.callback(worker.kill)
        worker.answer()
        return worker


def ucx(processes: Processes, options: argparse.Namespace) -> Figures:
    """UCX's own benchmark, which checks no byte. Pairs of processes each send a share.

    Their rates are added, which errs in UCX's favour. Threads would share a worker and its lock.
    """
    os.environ.update(UCX_TLS="tcp", UCX_NET_DEVICES="lo")
    os.environ.update(UCX_TCP_TX_SEG_SIZE="256K", UCX_TCP_RX_SEG_SIZE="256K")  # 4 times as fast.
    ports = range(PORT, PORT + options.threads)
    for port in ports:
        processes.server(port, "ucx_perftest", f"-p{port}")
    test = f"-t tag_bw -s {options.size // options.threads} -n 10 -w 1 -f".split()
    mebibytes_a_second = 0.0
    for client in [processes.program("ucx_perftest", HOST, f"-p{port}", *test) for port in ports]:
        said = client.communicate(timeout=PATIENCE_SECONDS)[0]
        if client.returncode:
            raise BenchError(f"ucx_perftest failed: {said}")
        mebibytes_a_second += float(said.split()[-3])  # The overall bandwidth.
    return {"gbit": mebibytes_a_second * 2**20 * 8e-9}


class MooncakeEnd:
    """A transfer engine, with one registered buffer whose pages are committed."""

    def __init__(self, noise: Noise, size: int) -> None:
        from mooncake.engine import TransferEngine

        self._noise, self._buffer, self._engine = noise, np.ones(size, np.uint8), TransferEngine()
        if self._engine.initialize(HOST, "P2PHANDSHAKE", "tcp", ""):
            raise BenchError("Mooncake did not start")
        self._engine.register_memory(self._buffer.ctypes.data, size)

    def offer(self) -> tuple[str, int]:
        self._noise.fill(self._buffer.data, 0)
        return f"{HOST}:{self._engine.get_rpc_port()}", self._buffer.ctypes.data

    def fetch(self, source: str, address: int) -> float:
        size = len(self._buffer)
        edges = np.arange(PIECES + 1) * size // PIECES
        here, there = ((base + edges[:-1]).tolist() for base in (self._buffer.ctypes.data, address))
        start = time.monotonic()
        status = self._engine.batch_transfer_sync_read(source, here, there, np.diff(edges).tolist())
        seconds = time.monotonic() - start
        if status or not self._noise.matches(self._buffer.data, 0, size):
            raise BenchError("Mooncake did not give what was offered")
        return seconds


def mooncake(processes: Processes, options: argparse.Namespace) -> Figures:
    """The transfer engine alone, without the store and its master."""
    for setting in ("MC_NUM_TCP_IO_THREADS", "MC_TCP_LANES_PER_PEER"):
        os.environ[setting] = str(options.threads)
    role = partial(MooncakeEnd, Noise(), options.size)
    source, reader = processes.worker(role), processes.worker(role)
    return {"gbit": options.size * 8e-9 / reader.ask("fetch", *source.ask("offer"))}


class ValkeyClient:
    """All its objects are on one server, so that a batch is one command."""

    def __init__(self, number: int) -> None:
        import libvalkey  # noqa: F401  # Or the client would quietly parse replies in Python.
        import valkey

        self._server = valkey.Valkey(HOST, PORT + number % SERVERS, single_connection_client=True)
        data = bytes(Noise().read(0, BATCHES * BATCH * SMALL))
        pairs = [
            (b"%d:%d" % (number, at), data[at : at + SMALL]) for at in range(0, len(data), SMALL)
        ]
        self._batches = [dict(pairs[at : at + BATCH]) for at in range(0, len(pairs), BATCH)]

    def timed(self, start: float, call: str) -> tuple[int, float]:
        """Returns the count of objects, and the seconds."""
        sleep_until(start)
        if call == "get":
            for key in self._batches[0]:
                self._server.get(key)
            return BATCH, time.monotonic() - start
        for batch in self._batches:
            getattr(self._server, call)(batch)
        return BATCHES * BATCH, time.monotonic() - start

    def check(self) -> None:
        if any(self._server.mget(batch) != [*batch.values()] for batch in self._batches):
            raise BenchError("Valkey did not give what was put")


def valkey(processes: Processes, options: argparse.Namespace) -> Figures:
    """Thousands of objects a second, for each command."""
    for port in range(PORT, PORT + SERVERS):
        settings = f"--bind {HOST} --port {port} --io-threads {options.threads}"
        processes.server(port, "valkey-server", *settings.split(), "--save", "")
    workers = [processes.worker(partial(ValkeyClient, number)) for number in range(WORKERS)]
    figures = {}
    for call in ("mset", "mget", "get") * 2:  # The first turn warms both sides up.
        start_together(workers, "timed", call)
        counts, seconds = zip(*answers(workers), strict=True)
        figures[call] = sum(counts) / max(seconds) / 1e3
    ask_all(workers, "check")
    return figures


def main() -> None:
    systems = {system.__name__: system for system in (ucx, mooncake, valkey)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=systems)
    parser.add_argument("--threads", type=parse.at_least(1), default=1, help="at each end")
    parser.add_argument("--size", type=parse.size, default=3 * 10**9, help="default: 3GB")
    options = parser.parse_args()
    if not can_make_namespaces():
        parser.error("run this as root")
    with Loopback() as network, network.inside(0), Processes() as processes:
        # The default may be BBR, which Plasmid's nodes also avoid for its cost in CPU time.
        Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
        print(json.dumps(systems[options.system](processes, options)))


if __name__ == "__main__":
    main()
