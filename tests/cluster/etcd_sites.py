"""Machines that each run a member of etcd and a catalog, in network namespaces of their own."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from catalogs import Catalog
from plasmid_bench import network
from support import run, wait_until

ETCD = os.environ.get("PLASMID_TEST_ETCD", "etcd")


class Site(Catalog):
    def __init__(self, sites: "EtcdSites", host: int, options: tuple[str, ...]):
        (scratch := sites.scratch / str(host)).mkdir()
        super().__init__(scratch, sites.cleanup, *options)
        self.sites, self.host, self.ip = sites, host, sites.network.address(host)
        self.enter = ["nsenter", f"--net={sites.network.namespace(host)}"]
        self.address, self.http = f"{self.ip}:7100", "127.0.0.1:7101"
        self.etcd = None
        self.use(f"--etcd={','.join(sites.urls)}")

    def use(self, *storage: str):
        self.program = [*self.enter, *self.binary, *storage]
        self.command = [*self.program, f"--listen={self.address}", f"--http={self.http}"]
        self.command += self.shared
        return self

    def get(self, path: str) -> tuple[int, str]:
        with self.sites.network.inside(self.host):
            return super().get(path)

    def start_etcd(self, *options: str):
        peer, client = f"http://{self.ip}:2380", self.sites.urls[self.host]
        members = ",".join(f"{site.host}=http://{site.ip}:2380" for site in self.sites)
        command = [*self.enter, ETCD, f"--name={self.host}", f"--data-dir={self.scratch}/etcd"]
        command += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
        command += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
        with (self.scratch / "etcd.log").open("ab") as log:
            self.etcd = subprocess.Popen(
                [*command, f"--initial-cluster={members}", "--unsafe-no-fsync", *options],
                stderr=log,
                env={"PATH": os.environ["PATH"]},
            )
        self.cleanup.callback(self.etcd.wait)
        self.cleanup.callback(self.etcd.kill)

    def etcdctl(self, *words: str) -> subprocess.CompletedProcess:
        endpoint = f"--endpoints={self.sites.urls[self.host]}"
        environment = {"PATH": os.environ["PATH"]}
        return run(*self.enter, "etcdctl", endpoint, *self.sites.tls, *words, env=environment)

    def leads_etcd(self) -> bool:
        status = json.loads(self.etcdctl("endpoint", "status", "-wjson").stdout)[0]["Status"]
        return status["leader"] == status["header"]["member_id"]

    def signal_both(self, number: signal.Signals):
        for process in (self.process, self.etcd):
            process.send_signal(number)


class EtcdSites(list):
    """The nodes have one more machine."""

    def __init__(
        self,
        count: int,
        scratch: Path,
        cleanup: contextlib.ExitStack,
        *options: str,
        scheme: str = "http",
    ):
        if not network.can_make_namespaces():
            pytest.skip("network namespaces need root")
        self.network = cleanup.enter_context(network.Network([None] * (count + 1)))
        self.scratch, self.cleanup, self.tls = scratch, cleanup, []
        self.urls = [f"{scheme}://{self.network.address(host)}:2379" for host in range(count)]
        self.extend(Site(self, host, options) for host in range(count))

    def start_etcd(self, *options: str):
        for site in self:
            site.start_etcd(*options)
        for site in self:
            wait_until(lambda: site.etcdctl("get", "x").returncode == 0, "etcd answers")  # noqa: B023
        return self

    def start(self):
        self[0].init()
        for site in self:
            site.start()
        return self

    def start_nodes(self, count: int) -> list:
        with self.network.inside(len(self)):
            join = ",".join(site.address for site in self)
            return self[0].start_nodes(count, join=join, host=self.network.address(len(self)))

    def leader(self) -> Site:
        def leaders() -> list[Site]:
            found = [site for site in self if site.get("/health")[1] == '{"status":"ok"}']
            return found if len(found) == 1 else []

        return wait_until(leaders, "one catalog leads")[0]
