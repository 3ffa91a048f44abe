"""One host's node and worker, in a benchmark that spans several machines."""

import contextlib
import os
import secrets
import socket
import time
from argparse import Namespace
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

import plasmid
from plasmid import _native, launch
from plasmid_bench import etcd
from plasmid_bench.faults.cut import Cutter
from plasmid_bench.hosts import Hosts
from plasmid_bench.job.workload import Profile
from plasmid_bench.mailbox import Inbox, Outbox
from plasmid_bench.meeting import Meeting
from plasmid_bench.report import BenchError, progress
from plasmid_bench.workers import Role, Worker

_NOTICE_SECONDS = 0.2  # From announcing a moment to that moment; more for more hosts.
_NOTICE_SECONDS_A_HOST = 0.005
_DIALS_AT_ONCE = 64


def agree(meeting: Meeting, plan: dict[str, Any]) -> int:
    """Returns a new key for the run's bytes, if all hosts have the same plan."""
    # Every host draws the workload for itself, and numpy does not promise the same draws.
    versions = {"version of numpy": np.__version__, "version of plasmid": plasmid.__version__}
    return meeting.step("joining", plan | versions, partial(_compare, meeting.hosts))


def _compare(hosts: Hosts, plans: list[dict]) -> int:
    for rank, plan in enumerate(plans):
        for name, ours in plans[0].items():
            if (theirs := plan.get(name)) != ours:
                raise BenchError(f"{name} is {ours} here, but {theirs} on {hosts.describe(rank)}")
    return secrets.randbits(128)


def common_moment(meeting: Meeting) -> float:
    """A moment in the near future that is the same on all hosts, by this one's clock."""
    offset, _ = meeting.clock_offset()
    notice = _NOTICE_SECONDS + _NOTICE_SECONDS_A_HOST * len(meeting.hosts.names)
    return offset + meeting.step("comparing clocks", None, lambda _: time.monotonic() + notice)


class Host:
    """The node and the worker that it starts last until `cleanup` is closed."""

    node: launch.Node
    worker: Worker

    def __init__(
        self,
        meeting: Meeting,
        profile: Profile,
        options: Namespace,
        key: int,
        cleanup: contextlib.ExitStack,
    ) -> None:
        self.meeting = meeting
        self.hosts = meeting.hosts
        self.rank = meeting.hosts.rank
        self.is_task = self.rank in profile.tasks
        self._profile = profile
        self._options = options
        self._key = key
        self._cleanup = cleanup
        self._watch = contextlib.ExitStack()
        self.has_node = self.rank < profile.nodes  # From the start, and with a worker.
        count = len(self.hosts.names)
        self.site_ranks = range(count - etcd.SITES * options.etcd, count)
        self.site: etcd.Site | None = None

    def start_node(self, store: int, *more: str) -> None:
        """All hosts call this. One that has no node yet may call launch_node() later."""
        given = self._options.node_options
        own_store = any(option.partition("=")[0] == "--store" for option in given)
        directory = self._cleanup.enter_context(launch.scratch_directory())
        common = [f"--secret-file={self.hosts.secret_file}", f"--exit-with={os.getpid()}", *given]
        start = self._start_sites if self.site_ranks else self._start_catalog
        options = [
            f"--advertise={self.hosts.names[self.rank]}",
            *([] if own_store else [f"--store={store}"]),
            *more,
            *launch.options_for_nodes(common, start(directory, common)),
        ]
        self.node = launch.Node(directory, 0, "{}:{}".format(*self.hosts.own_address()), options)
        self.node.log = self._options.node_log or self.node.log
        if self.has_node:
            self.launch_node()

    def launch_node(self) -> None:
        """From now on the node's end fails the benchmark, until expect_end()."""
        progress("  starting the node")
        self.node.start()
        self._cleanup.callback(self.node.kill)
        self.node.wait_until_ready()
        ended = _native.pidfd_open(self.node.pid)
        self._cleanup.callback(os.close, ended)
        self._cleanup.enter_context(self._watch)
        self._watch.enter_context(self.meeting.watching(ended, self._report_end))

    def _start_catalog(self, directory: Path, options: list[str]) -> str:
        address = None
        if self.rank == 0:
            listen = f"{self.hosts.own_address()[0]}:{self._options.catalog_port}"
            catalog = launch.Catalog(directory, listen, options, syncs=True)
            self._cleanup.callback(launch.stop, [catalog])
            catalog.begin()
            address = f"{self.hosts.address(0)[0]}:{catalog.address.rpartition(':')[2]}"
        return self.meeting.step("starting the catalog", address, lambda said: said[0])

    def _start_sites(self, directory: Path, options: list[str]) -> str:
        if self.rank in self.site_ranks:
            hosts = [self.hosts.address(rank)[0] for rank in self.site_ranks]
            place = self.site_ranks.index(self.rank)
            self.site = etcd.Site(hosts, place, self.hosts.own_address())
            self.site.start_etcd(directory, self._cleanup)
            self.site.log = self._options.node_log or self.site.log
            if place == 0:
                self.site.init()
        self.meeting.step("starting etcd")
        if self.site:
            self.site.start_catalog(launch.options_for_catalog(options))
        self.find_leader()
        return ",".join(self.hosts.names[rank] for rank in self.site_ranks)

    def find_leader(self) -> int:
        """The rank whose catalog has last begun to lead. All hosts call this."""
        deadline = time.monotonic() + self._options.patience
        while time.monotonic() < deadline:
            own = [self.site.led_at() if self.site else "", self.rank]
            since, rank = self.meeting.step("finding the leader", own, max)
            if since:
                return rank
            time.sleep(0.2)
        raise BenchError("no catalog leads")

    def prepare_cut(self, *more_ports: int) -> partial:
        """What it returns cuts this host's port off, and these. The benchmark's goes on working."""
        cuts = []
        if not self._options.no_cuts:
            ports = (self.hosts.own_address()[1], *more_ports)
            cuts = [Cutter(self.elsewhere(), port).cut("cut") for port in ports]
        return partial(self._enter, cuts)

    def elsewhere(self) -> str:
        """The address of another machine, if there is one."""
        machines = self.hosts.machines
        rank = next((r for r, m in enumerate(machines) if m != machines[self.rank]), 0)
        return socket.gethostbyname(self.hosts.address(rank)[0])

    def _enter(self, cuts: Sequence[contextlib.AbstractContextManager]) -> None:
        for cut in cuts:
            self._cleanup.enter_context(cut)

    def expect_end(self) -> None:
        """Lets the node end without failing the benchmark."""
        self._watch.close()

    def start_worker(self, role: Role) -> None:
        """Waits for every host's node. The role may call inbox() or outboxes()."""
        if self.is_task:
            self._listener = self._cleanup.enter_context(self.hosts.listen())
        self.meeting.step("starting a node")
        if not self.has_node:
            return
        self._wait_for_members()
        self.worker = Worker("the worker", self.node.socket, role)
        self._cleanup.callback(self.worker.wait)
        self._cleanup.callback(self.worker.kill)
        self.answer("preparing the worker")

    def _wait_for_members(self) -> None:
        deadline = time.monotonic() + self._options.patience
        with plasmid.connect(self.node.socket) as store:
            while (count := len(store.nodes())) < self._profile.nodes:
                if time.monotonic() > deadline:
                    raise BenchError(f"the node has only {count} members up")
                time.sleep(0.1)

    def inbox(self) -> Inbox:
        """A task's end of the side channel for refs."""
        passwords = (self._password(producer, self.rank) for producer in self._profile.producers)
        return Inbox(self._listener, passwords)

    def outboxes(self) -> dict[int, Outbox]:
        """A producer's ends of that channel, by task."""

        def open_outbox(task: int) -> Outbox:
            connection = self.hosts.connect(task, self._options.patience)
            return Outbox(connection, self._password(self.rank, task))

        tasks = self._profile.tasks
        with ThreadPoolExecutor(_DIALS_AT_ONCE) as pool:
            return dict(zip(tasks, pool.map(open_outbox, tasks), strict=True))

    def ask(self, what: str, method: str, *arguments: object) -> Any:
        """Runs a method of the worker's role. `what` names the work in errors."""
        self.worker.tell(method, *arguments)
        return self.answer(what)

    def answer(self, what: str) -> Any:
        """Waits for the worker's next answer, or for a failure on any host."""
        self.meeting.wait_for(self.worker.connection, what)
        return self.worker.answer()

    def _password(self, producer: int, task: int) -> bytes:
        return self.hosts.proof(self._key, producer, task).encode()

    def _report_end(self) -> None:
        assert self.node.process
        said = "\n".join(self.node.log.read_text(errors="replace").splitlines()[-3:])
        raise BenchError(f"the node ended with status {self.node.process.wait()}\n{said}".strip())
