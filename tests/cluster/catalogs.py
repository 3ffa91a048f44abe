"""A catalog and its nodes, started by hand, so that a test chooses every option."""

import contextlib
import re
import signal
import subprocess
from pathlib import Path

from plasmid import launch, machine
from support import run, wait_until
from watching import request

SECRET = "a secret of the tests, long enough"


class Catalog:
    def __init__(self, scratch: Path, cleanup: contextlib.ExitStack, *options: str):
        self.scratch, self.cleanup = scratch, cleanup
        self.dir, self.log, self.secret = scratch / "dir", scratch / "log", scratch / "secret"
        self.secret.touch(mode=0o600)
        self.secret.write_text(SECRET)
        self.address, self.http = launch.claim_names(2, cleanup)
        self.shared = [f"--secret-file={self.secret}", *options]
        self.binary = [machine.native_binary(), "catalog"]
        self.program = [*self.binary, f"--dir={self.dir}"]
        self.command = [*self.program, f"--listen={self.address}", f"--http={self.http}"]
        self.command += [*self.shared, "--no-sync"]  # A busy disk may stall for a short --timeout.
        self.process = None
        self.nodes = []
        cleanup.callback(self.stop)

    def init(self):
        done = run(*self.program, "--init")
        assert done.returncode == 0, done.stderr
        return self

    def start(self, *wrapper: str):
        self.log.write_text("")
        with self.log.open("ab") as log:
            self.process = subprocess.Popen([*wrapper, *self.command], stderr=log)
        wait_until(lambda: self.has_logged("ready") or self.process.poll() is not None, "a start")
        assert self.process.poll() is None, self.log.read_text()
        return self

    def stop(self):
        if self.process is None or self.process.poll() is not None:
            return
        self.process.send_signal(signal.SIGCONT)
        self.process.terminate()
        assert self.process.wait() == 0, self.log.read_text()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def refusal(self, *options: str) -> str:
        """What a catalog says that is expected not to start."""
        done = run(*self.command, *options)
        assert done.returncode == 1, done.stderr
        return done.stderr

    def has_logged(self, event: str) -> bool:
        return f"event={event} " in self.log.read_text()

    def get(self, path: str) -> tuple[int, str]:
        return request(self.http, path)

    def metric(self, name: str) -> float:
        """The sum over all its labels."""
        text = self.get("/metrics")[1]
        return sum(map(float, re.findall(rf"^plasmid_catalog_{name}(?:{{.*}})? (.*)", text, re.M)))

    def wait_for_nodes(self, count: int):
        wait_until(lambda: self.metric("nodes") == count, f"{count} nodes are connected")

    def start_nodes(
        self, count: int, *options: str, join: str = "", host: str = "127.0.0.1"
    ) -> list[launch.Node]:
        names = [f"{host}:{port}" for port in machine.claim_ports(count, self.cleanup)]
        options = [f"--join={join or self.address}", "--store=32MiB", *options]
        for name in names:
            node = launch.Node(self.scratch, len(self.nodes), name, [*self.shared, *options])
            self.nodes.append(node)
            node.start()
            self.cleanup.callback(node.kill)
        for node in self.nodes[-count:]:
            node.wait_until_ready()
        return self.nodes[-count:]
