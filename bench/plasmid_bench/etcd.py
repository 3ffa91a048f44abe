"""A cluster whose catalog outlives a machine: three hosts each run etcd and a catalog."""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from plasmid import launch, machine
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError

SITES = 3
PORTS = _CLIENT_PORT, _PEER_PORT = 2379, 2380
_CATALOG_PORT = 7100
_START_SECONDS = 60


class Site:
    """The etcd and the catalog of hosts[place]. They listen at `own`, with the catalog's port."""

    def __init__(
        self,
        hosts: Sequence[str],
        place: int,
        own: tuple[str, int],
        inside: Callable[[], contextlib.AbstractContextManager] = contextlib.nullcontext,
    ) -> None:
        if not shutil.which("etcd"):
            raise BenchError("`etcd` is missing: install etcd-server")
        self._hosts, self._place, self._own, self._inside = hosts, place, own, inside
        self._processes: list[subprocess.Popen] = []
        urls = ",".join(f"http://{host}:{_CLIENT_PORT}" for host in hosts)
        self._catalog = [machine.native_binary(), "catalog", f"--etcd={urls}"]

    def start_etcd(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        """It does not wait for the other members."""
        cleanup.callback(self.kill)
        place, listen, name = self._place, self._own[0], self._hosts[self._place]
        self.log = directory / f"catalog-{place}.log"
        members = (f"{n}=http://{host}:{_PEER_PORT}" for n, host in enumerate(self._hosts))
        command = [
            "etcd",
            f"--name={place}",
            f"--data-dir={directory}/etcd-{place}",
            f"--listen-peer-urls=http://{listen}:{_PEER_PORT}",
            f"--initial-advertise-peer-urls=http://{name}:{_PEER_PORT}",
            f"--listen-client-urls=http://{listen}:{_CLIENT_PORT}",
            f"--advertise-client-urls=http://{name}:{_CLIENT_PORT}",
            f"--initial-cluster={','.join(members)}",
        ]
        self._start(command, directory / "etcd.log")

    def init(self) -> None:
        """Makes a new cluster, as soon as etcd lets it. One site does this for all."""
        deadline = time.monotonic() + _START_SECONDS
        command = [*self._catalog, "--init"]
        with self._inside():
            while (done := subprocess.run(command, capture_output=True, text=True)).returncode:
                if time.monotonic() > deadline:
                    raise BenchError(f"etcd was not ready after {_START_SECONDS} s: {done.stderr}")

    def start_catalog(self, options: Sequence[str]) -> None:
        """It does not wait for one to lead."""
        self._logged = self.log.stat().st_size if self.log.exists() else 0
        self._start([*self._catalog, "--listen={}:{}".format(*self._own), *options], self.log)

    def led_at(self) -> str:
        """When this catalog last began to lead, as a text that sorts by time. Empty if never."""
        lines = self.log.read_bytes()[self._logged :].decode(errors="replace").splitlines()
        return max((line for line in lines if "event=leading" in line), default="")

    def terminate(self) -> None:
        """Gives the catalog and etcd their notice."""
        for process in reversed(self._processes):
            process.terminate()

    def kill(self) -> None:
        """Returns once both are gone."""
        for process in self._processes:
            process.kill()
            process.wait()

    def _start(self, command: Sequence[str], log: Path) -> None:
        # Their priority stands for the cores that they would not share with a thousand nodes.
        kept = {k: v for k, v in os.environ.items() if k in ("PATH", "LD_LIBRARY_PATH")}
        with self._inside(), log.open("ab") as output:
            self._processes.append(
                subprocess.Popen(
                    ["setpriv", "--pdeathsig=KILL", "nice", "-n", "-15", *command],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=kept,
                    process_group=0,
                )
            )


class Sites:
    """All three, on one machine. Each host is a network namespace, so the ports are free."""

    def __init__(self, network: Network, hosts: Sequence[int]) -> None:
        names = [network.address(host) for host in hosts]
        self._sites = {
            host: Site(names, place, (names[place], _CATALOG_PORT), partial(network.inside, host))
            for place, host in enumerate(hosts)
        }
        self.addresses = ",".join(f"{name}:{_CATALOG_PORT}" for name in names)

    def begin(self, directory: Path, options: Sequence[str], cleanup: contextlib.ExitStack) -> None:
        """Returns once a catalog leads. `options` go to each catalog."""
        sites = list(self._sites.values())
        for site in sites:
            site.start_etcd(directory, cleanup)
        sites[0].init()
        for site in sites:
            site.start_catalog(options)
        self.leader()

    def leader(self) -> int:
        """The host whose catalog has last begun to lead."""
        deadline = time.monotonic() + launch.START_SECONDS
        while time.monotonic() < deadline:
            since, host = max((site.led_at(), host) for host, site in self._sites.items())
            if since:
                return host
            time.sleep(0.05)
        raise BenchError("no catalog leads")

    def terminate(self, host: int) -> None:
        """Gives that host's catalog and etcd their notice."""
        self._sites[host].terminate()
