"""Machines with addresses of their own, each a network namespace from which no packet can leave."""

import contextlib
import functools
import secrets
import signal
import subprocess
from pathlib import Path

import pytest

import plasmid
from plasmid import launch, machine
from plasmid_bench import network
from support import run, wait_until
from watching import running


class Machines:
    """Machine i has 10.99.0.i+1 on eth0, and they all share one secret."""

    def __init__(self, count: int, scratch: Path, cleanup: contextlib.ExitStack) -> None:
        if not network.can_make_namespaces():
            pytest.skip("network namespaces need root")
        self._network = cleanup.enter_context(network.Network([None] * count))
        self._scratch, self._cleanup, self._started = scratch, cleanup, 0
        self._catalogs = 0
        self.wrapper = []  # The words before each node's command.
        self.inside = self._network.inside
        self.secret = scratch / "secret"
        self.secret.touch(0o600)
        self.secret.write_text(secrets.token_hex(32))

    def ip(self, host: int, *commands: str) -> None:
        with self.inside(host):
            run("ip", "-batch", "-", input="\n".join(commands), check=True)

    def start_catalog(self, *options: str, host: int = network.CATALOG, address: str = "") -> str:
        """Makes a new cluster, whose catalog is then `self.catalog`. Gives its --join."""
        self._catalogs += 1
        (directory := self._scratch / f"catalog-{self._catalogs}").mkdir()
        address = address or f"{self._network.address(host)}:{7000 + self._catalogs}"
        self.catalog = launch.Catalog(
            directory, address, [f"--secret-file={self.secret}", *options]
        )
        self._cleanup.callback(launch.stop, [self.catalog])
        with self.inside(host):
            self.catalog.begin()
        return f"--join={address}"

    @functools.cached_property
    def join(self) -> str:
        """The --join of one cluster, for a test that needs no other."""
        return self.start_catalog()

    def nft(self, host: int, hook: str, rule: str) -> None:
        chain = f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}"
        with self.inside(host):
            run("nft", f"table ip wall {{ {chain}; }}", check=True)

    def refusal(self, host: int, *options: str) -> str:
        """What a node says as it fails to start."""
        process, log = self._launch_and_wait(host, options)
        assert process.poll() == 1, log.read_text()
        return log.read_text()

    def start(self, host: int, *options: str) -> plasmid.Store:
        """Gives a worker of the new node, which is then `self.process` and writes `self.log`."""
        self.process, self.log = self._launch_and_wait(host, options)
        assert self.process.poll() is None, self.log.read_text()
        return self._cleanup.enter_context(plasmid.connect(self.log.with_suffix(".sock")))

    def restart(self, host: int, *options: str) -> plasmid.Store:
        """Kills the last node, and starts one with its socket. Another socket is like a reboot."""
        self.process.kill()
        self.process.wait()
        self._started -= 1
        return self.start(host, *options)

    def launch(self, host: int, *options: str) -> tuple[subprocess.Popen, Path]:
        """Gives the new node's process and its log at once."""
        self._started += 1
        log = self._scratch / f"{self._started}.log"
        command = [machine.native_binary(), "node", f"--socket={log.with_suffix('.sock')}"]
        command += ["--store=16MiB", "--secret-file", self.secret, *options]
        with self.inside(host), log.open("w") as output:
            process = self._cleanup.enter_context(running(*self.wrapper, *command, stderr=output))
        self._cleanup.callback(process.send_signal, signal.SIGINT)  # SIGTERM waits for last copies.
        return process, log

    def _launch_and_wait(self, host: int, options: tuple) -> tuple[subprocess.Popen, Path]:
        process, log = self.launch(host, *options)
        wait_until(
            lambda: process.poll() is not None or "event=ready" in log.read_text(), "it has started"
        )
        return process, log
