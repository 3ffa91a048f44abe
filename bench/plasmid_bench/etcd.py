"""A cluster whose catalog outlives a machine: three hosts each run etcd and a catalog."""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from plasmid import launch, machine
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError

SITES = 3
_PORT = 7100
_START_SECONDS = 60


class Sites:
    """Each host is a network namespace of the benchmark's own, so the ports are free."""

    def __init__(self, network: Network, hosts: Sequence[int]) -> None:
        if not shutil.which("etcd"):
            raise BenchError("`etcd` is missing: install etcd-server")
        self._network, self._hosts = network, hosts
        self._processes: dict[int, list[subprocess.Popen]] = {host: [] for host in hosts}
        self._logs: dict[int, Path] = {}
        self.addresses = ",".join(f"{network.address(host)}:{_PORT}" for host in hosts)

    def begin(self, directory: Path, options: Sequence[str], cleanup: contextlib.ExitStack) -> None:
        """Returns once a catalog leads. `options` go to each catalog."""
        cleanup.callback(self._kill_all)
        urls = ",".join(self._url(host, 2379) for host in self._hosts)
        catalog = [machine.native_binary(), "catalog", f"--etcd={urls}"]
        members = ",".join(f"{host}={self._url(host, 2380)}" for host in self._hosts)
        for host in self._hosts:
            peer, client = self._url(host, 2380), self._url(host, 2379)
            etcd = ["etcd", f"--name={host}", f"--data-dir={directory}/etcd-{host}"]
            etcd += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
            etcd += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
            self._start(host, [*etcd, f"--initial-cluster={members}"], directory / "etcd.log")
        deadline = time.monotonic() + _START_SECONDS
        with self._network.inside(self._hosts[0]):
            while subprocess.run([*catalog, "--init"], capture_output=True, check=False).returncode:
                if time.monotonic() > deadline:
                    raise BenchError(f"etcd was not ready after {_START_SECONDS} s")
        for host in self._hosts:
            self._logs[host] = directory / f"catalog-{host}.log"
            listen = f"--listen={self._network.address(host)}:{_PORT}"
            self._start(host, [*catalog, listen, *options], self._logs[host])
        self.leader()

    def leader(self) -> int:
        """The host whose catalog has last begun to lead."""
        deadline = time.monotonic() + launch.START_SECONDS
        while time.monotonic() < deadline:
            lines = [
                (line, host)
                for host, log in self._logs.items()
                for line in log.read_text().splitlines()
                if "event=leading" in line
            ]
            if lines:
                return max(lines)[1]
            time.sleep(0.05)
        raise BenchError("no catalog leads")

    def terminate(self, host: int) -> None:
        """Gives that host's catalog and etcd their notice."""
        for process in reversed(self._processes[host]):
            process.terminate()

    def _url(self, host: int, port: int) -> str:
        return f"http://{self._network.address(host)}:{port}"

    def _start(self, host: int, command: Sequence[str], log: Path) -> None:
        with self._network.inside(host), log.open("ab") as output:
            self._processes[host].append(
                subprocess.Popen(
                    ["setpriv", "--pdeathsig=KILL", *command],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env={"PATH": os.environ["PATH"]},
                    process_group=0,
                )
            )

    def _kill_all(self) -> None:
        for processes in self._processes.values():
            for process in processes:
                process.kill()
                process.wait()
