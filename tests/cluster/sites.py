"""A node and a user of it, in each of the ways that sites set them up."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import textwrap
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
import tabulate
import tqdm

import plasmid
from plasmid import machine
from support import run, wait_until
from watching import running

USER, SERVICE, LAB = 60021, 60022, 1  # The group is daemon.
KINDS = ["this user", "ordinary user", "member of a service's group"]
IS_ROOT = os.geteuid() == 0
OWNER = "ordinary user" if IS_ROOT else "this user"  # Of the node, and not root.
IMMUTABLE = "root, with immutable datasets"
SHARERS = [OWNER, KINDS[2], IMMUTABLE]  # Those who are given the node's copy.

shares_open_files = pytest.mark.skipif(
    IS_ROOT and run("unshare", "-m", "true").returncode != 0, reason="root can make no mount"
)


@dataclass
class Site:
    home: Path  # The user's own, and the working directory.
    options: dict  # For subprocess.
    node: subprocess.Popen | None = None

    def sh(self, script: str, *arguments: object) -> subprocess.CompletedProcess:
        return run("sh", "-ec", script, "sh", *arguments, **self.options)

    def output(self, script: str, *arguments: object) -> str:
        done = self.sh(script, *arguments)
        assert (done.returncode, done.stderr) == (0, ""), done.stderr
        return done.stdout

    def python(self, script: str, *arguments: object) -> str:
        start = "import os, subprocess, sys, plasmid\nfrom plasmid import datasets\n"
        return self.output('python3 -c "$@"', start + textwrap.dedent(script), *arguments)

    def stat(self, name: str) -> int:
        return int(self.python("print(plasmid.connect().stats()[sys.argv[1]])", name))

    @contextlib.contextmanager
    def started(self, script: str, *arguments: object) -> Iterator[subprocess.Popen]:
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        command = ["sh", "-ec", script, "sh", *map(str, arguments)]
        with subprocess.Popen(command, text=True, **pipes, **self.options) as process:
            try:
                yield process
            finally:
                process.kill()


def skip_unless_files_can_be_immutable() -> None:
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as trial:
        if run("sh", "-c", 'chattr +i "$0" && chattr -i "$0"', trial.name).returncode != 0:
            pytest.skip("it takes chattr, CAP_LINUX_IMMUTABLE and Linux 6.0")


def sharing_options() -> dict:
    """For a cluster whose copies this user is to be given as snapshots."""
    if IS_ROOT:
        skip_unless_files_can_be_immutable()
    return {"immutable_datasets": True} if IS_ROOT else {}


@contextlib.contextmanager
def site_of(kind: str, scratch: Path, store: str = "64MiB") -> Iterator[Site]:
    """The checkout may be closed to other users."""
    scratch.chmod(0o755)
    for name in ("bin", "home", "node", "tmp"):
        (scratch / name).mkdir()
    shutil.copy(machine.native_binary(), scratch / "bin/plasmid")
    (scratch / "bin/python3").symlink_to(os.path.realpath(sys.executable))
    for package in (plasmid, tabulate, tqdm):
        shutil.copytree(Path(package.__file__).parent, scratch / "lib" / package.__name__)
    environment = {
        "PATH": f"{scratch}/bin:/usr/bin:/bin",
        "PYTHONPATH": f"{scratch}/lib",
        "PLASMID_SOCKET": f"{scratch}/node/socket",
        "TMPDIR": f"{scratch}/tmp",
    } | {name: value for name, value in os.environ.items() if name.endswith("SAN_OPTIONS")}
    user, node, options = {}, {}, []
    if kind == IMMUTABLE:
        skip_unless_files_can_be_immutable()
        options = ["--immutable-datasets"]
    elif kind != "this user":
        if os.geteuid() != 0:
            pytest.skip("only root can act as another user")
        user = node = {"user": USER, "group": USER, "extra_groups": []}
        if kind != "ordinary user":
            user = user | {"extra_groups": [LAB]}
            node, options = {"user": SERVICE, "group": LAB, "extra_groups": []}, ["--group=daemon"]
            environment["PLASMID_NODE_UID"] = str(SERVICE)
        for name, owner in (("home", user), ("tmp", user), ("node", node)):
            os.chown(scratch / name, owner["user"], owner["group"])
    site = Site(
        scratch / "home", {"cwd": scratch / "home", "env": environment, "umask": 0o22} | user
    )
    if site.sh("python3 -c ''").returncode != 0:
        pytest.skip("this user cannot run this Python")
    socket = scratch / "node/socket"
    command = [scratch / "bin/plasmid", "node", "--listen=127.0.0.1:0", f"--socket={socket}"]
    with running(
        *command,
        f"--store={store}",
        "--timeout=10m",
        "--full-timeout=10m",
        *options,
        cwd="/",
        **node,
    ) as process:
        wait_until(lambda: socket.exists() or process.poll(), "the node is ready")
        site.node = process
        yield site
        process.terminate()  # So that it removes its files.
        process.wait()
