"""The hosts: a network namespace, a capped link, a node and its workers each.

This runs inside the sandbox that check.py makes, whose own network namespace is the switch.
Every fault is recorded with four times: it may have begun, had begun, may have ended, had ended.
"""

import contextlib
import itertools
import os
import re
import secrets
import select
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import plasmid
from calls import Caller, Lines, now
from profiles import FULL_TIMEOUT, GRACE, address, node_name

EXIT_TIME = 0.3  # Seconds from when a node closes its sockets until its exit is seen, at most.

FILTER = """
table bridge faults {
  set cut { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr; }
  set damaged { type ipv4_addr; }
  chain forward {
    type filter hook forward priority 0;
    ip saddr . ip daddr @cut drop
    ip saddr @lossy numgen random mod 100 < 2 drop
    ip daddr @lossy numgen random mod 100 < 2 drop
    ip daddr @damaged meta length > 200 numgen random mod 200 == 0 @th,1200,8 set 0x55
    ip daddr @damaged meta length > 2000 numgen random mod 50 == 0 @th,14400,8 set 0x55
  }
}
"""


def run(*command, lines=()):
    subprocess.run(list(map(str, command)), input="\n".join(lines) + "\n", text=True, check=True)


def binary():
    return os.environ.get("PLASMID_BINARY") or Path(sys.executable).with_name("plasmid")


def inside(host, *command) -> list:
    return ["nsenter", f"--net=/run/netns/h{host}", *map(str, command)]


class Network:
    def __init__(self, hosts: int, mbit: int):
        self.users, self.lock = Counter(), threading.Lock()
        with contextlib.suppress(
            OSError
        ):  # A small table for each host makes listing its sockets cheap.
            Path("/proc/sys/net/ipv4/tcp_child_ehash_entries").write_text("1024")
        mac = "02:00:00:00:00:{:02x}".format
        cap = f"root tbf rate {mbit}mbit burst {80_000 if mbit >= 50 else 32_000} limit {8 << 20}"
        run(
            "ip",
            "-batch",
            "-",
            lines=[
                "link add switch type bridge mcast_snooping 0",
                "link set switch addrgenmode none up",
            ],
        )
        for h in range(hosts):
            pair = f"link add v{h} type veth peer name eth0 address {mac(h)} netns h{h}"
            run(
                "ip",
                "-batch",
                "-",
                lines=[f"netns add h{h}", pair, f"link set v{h} addrgenmode none master switch up"],
            )
            neighbours = [
                f"neigh add {address(o)} lladdr {mac(o)} dev eth0 nud permanent"
                for o in range(hosts)
                if o != h
            ]
            own = [
                "link set lo up",
                "link set eth0 addrgenmode none up",
                f"addr add {address(h)}/16 dev eth0",
            ]
            run(*inside(h, "ip", "-batch", "-"), lines=own + neighbours)
            run("bridge", "fdb", "add", mac(h), "dev", f"v{h}", "master", "static")
            run("tc", *f"qdisc add dev v{h} {cap}".split())
            run(*inside(h, "tc", *f"qdisc add dev eth0 {cap}".split()))
        run("nft", "-f", "-", lines=[FILTER])

    def change(self, name, elements, step):
        """Adds elements to one of the filter's sets (step 1), or takes them out again (step -1)."""
        with self.lock:
            self.users.update({(name, element): step for element in elements})
            changed = [e for e in set(elements) if self.users[name, e] == max(step, 0)]
            if changed:
                run(
                    "nft",
                    "add" if step > 0 else "delete",
                    "element",
                    "bridge",
                    "faults",
                    name,
                    "{" + ",".join(changed) + "}",
                )

    @staticmethod
    def traffic() -> list:
        """The bytes that each host has sent and received."""
        rows = [
            line.replace(":", " ").split()
            for line in Path("/proc/net/dev").read_text().splitlines()[2:]
        ]
        links = {int(row[0][1:]): [int(row[1]), int(row[9])] for row in rows if row[0][0] == "v"}
        return [links[host] for host in sorted(links)]


class Process:
    """A node or a worker, from its launch to its end."""

    def __init__(self, events: Lines, facts: dict, command, **options):
        self.events, self.facts, self.times = events, facts, [now()]
        self.popen = subprocess.Popen(list(map(str, command)), **options)
        self.pid, self.ending, self.freezing = self.popen.pid, False, threading.Lock()
        self.left_early = False

    def ready(self):
        self.times.append(now())

    def end(self, how, action, patience=30):
        """Has `action` end the process, and records its life. A status that nobody asked for is a
        crash.
        """
        self.ending, begun, early = True, now(), self.popen.poll() is not None
        with contextlib.suppress(OSError):
            action()
        try:
            self.popen.wait(patience)
        except subprocess.TimeoutExpired:
            self.popen.kill()
            self.popen.wait()
            how = "stuck"
        self._record(how, begun, early)

    def await_exit(self, earliest, deadline, admits_loss):
        """After SIGTERM. An exit at the deadline counts as a crash of the machine would."""
        try:
            self.popen.wait(deadline + 30 - now())
        except subprocess.TimeoutExpired:
            return self.end("stuck", self.popen.kill)
        how = "drained" if now() < deadline else "expired"
        status = 3 if how == "expired" and admits_loss() else 0
        self._record(how, now() - EXIT_TIME, self.left_early or now() < earliest, status)

    def _record(self, how, begun, early, status=0):
        expected = -signal.SIGKILL if how == "kill" else status
        crashed = early or self.popen.returncode != expected
        times = [self.times[0], self.times[-1], begun, now()]
        self.events.write(
            **self.facts, t=times, how=how, status=self.popen.returncode, crashed=crashed
        )

    def kill(self):
        self.end("kill", self.popen.kill)

    def interrupt(self):
        self.popen.send_signal(signal.SIGINT)

    def freeze(self):
        self.popen.send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):
            while not all(
                _state(task) in "TZ" for task in Path(f"/proc/{self.pid}/task").iterdir()
            ):
                time.sleep(0.001)

    def thaw(self):
        self.popen.send_signal(signal.SIGCONT)

    def tell(self, word):
        with contextlib.suppress(OSError):
            self.popen.stdin.write(word.encode() + b"\n")

    def hear(self, patience) -> bool:
        return bool(
            select.select([self.popen.stdout], [], [], patience)[0] and self.popen.stdout.readline()
        )


def _state(task: Path) -> str:
    return (task / "stat").read_text().rpartition(")")[2].split()[0]


class Host:
    serials = itertools.count()

    def __init__(self, cluster, number):
        self.cluster, self.number, self.settings = cluster, number, cluster.settings
        self.lock = threading.Lock()  # Held by a fault that ends, freezes or drains the node.
        self.socket = cluster.scratch / f"{number}.sock"
        self.log = cluster.record / f"node-{number}.log"
        self.node, self.caller, self.workers = None, None, []

    def start(self):
        s, scratch = self.settings, self.cluster.scratch
        options = [
            "--listen",
            node_name(self.number),
            "--socket",
            self.socket,
            "--store",
            s["store"],
        ]
        options += [
            "--inflight",
            s["inflight"],
            "--timeout",
            f"{s['timeout']}s",
            "--full-timeout",
            f"{FULL_TIMEOUT * s['timeout']}s",
        ]
        options += ["--secret-file", scratch / "secret", "--drain-time", f"{GRACE * s['timeout']}s"]
        contacts = [0] if s["join"] and self.number else self.cluster.catalog_numbers
        options += ["--join", ",".join(map(node_name, contacts))]
        options += ["--encrypt" if s["encrypt"] else "--no-encrypt"]
        options += ["--spill-dir", scratch / "spill"] * s["spill"]
        options += ["--rack", f"rack{self.number % s['racks']}"] if s["racks"] else []
        options += ["--threads", 3] if self.number % 3 == 2 else []
        with self.log.open("ab") as log:
            facts = {"kind": "node", "host": self.number}
            node = Process(
                self.cluster.events,
                facts,
                inside(self.number, binary(), "node", *options),
                stderr=log,
            )
        while True:
            try:
                store = plasmid.connect(self.socket, 1, reconnect=False)
                break
            except plasmid.Error:
                if node.popen.poll() is not None:
                    raise RuntimeError(f"a node did not start: see {self.log}") from None
                time.sleep(0.005)
        node.ready()
        if self.caller:
            self.caller.store.close()
        self.caller, self.node = Caller(self.cluster.calls, "driver", self.number, store), node

    def add_workers(self):
        new = []
        while len(self.workers) + len(new) < self.settings["workers"]:
            name, cluster = f"w{self.number}_{next(self.serials)}", self.cluster
            command = [
                sys.executable,
                Path(__file__).with_name("worker.py"),
                cluster.record,
                cluster.scratch,
                name,
                self.number,
            ]
            facts = {"kind": "worker", "host": self.number, "who": name}
            new.append(
                Process(
                    cluster.events,
                    facts,
                    command,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    bufsize=0,
                )
            )
        for worker in new:
            if not worker.hear(60):
                raise RuntimeError("a worker did not start")
            worker.ready()
            self.workers.append(worker)

    def restart(self):
        """The old workers have kept calling the dead node. They leave once the new node is up."""
        if self.settings["reconnect"]:
            return self.start()
        old, self.workers = self.workers, []
        self.start()
        for worker in old:
            self.cluster.spawn(worker.end, "close", worker.popen.stdin.close)
        self.add_workers()


class Catalog:
    """Has a host after the last node's, and a small disk of its own."""

    def __init__(self, cluster, number):
        self.cluster, self.number = cluster, number
        self.lock = threading.Lock()  # Held by a fault that ends or freezes it.
        self.disk = cluster.scratch / f"disk{number}"
        self.log = cluster.record / f"catalog-{number}.log"
        self.directory, self.process = self.disk / "catalog", None
        self.disk.mkdir()
        self.prepare()

    def prepare(self):
        run("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", self.disk)

    def init(self, directory=None):
        command = inside(self.number, *self.command(directory), "--init")
        subprocess.run(command, check=True, capture_output=True)

    def command(self, directory) -> list:
        return [binary(), "catalog", "--dir", directory or self.directory]

    def start(self, directory=None):
        s = self.cluster.settings
        command = [*self.command(directory), "--listen", node_name(self.number)]
        command += ["--secret-file", self.cluster.scratch / "secret"]
        command += ["--retire-after", f"{s['retire_after'] * s['timeout']}s"]
        command += [] if s["encrypt"] else ["--no-encrypt"]
        with self.log.open("ab") as log:
            facts = {"kind": "catalog", "who": "the catalog"}
            process = Process(self.cluster.events, facts, inside(self.number, *command), stderr=log)
        while not subprocess.check_output(inside(self.number, "ss", "-Hlt", "sport = 7000")):
            if process.popen.poll() is not None:
                raise RuntimeError(f"the catalog did not start: see {self.log}")
            time.sleep(0.005)
        process.ready()
        self.process = process

    def kill(self):
        self.process.kill()


class Site(Catalog):
    """A catalog beside a member of etcd, whose default times are scaled as T is from its own."""

    def prepare(self):
        self.start_etcd()

    def command(self, _directory) -> list:
        urls = ",".join(f"http://{address(number)}:2379" for number in self.cluster.catalog_numbers)
        timeout = self.cluster.settings["timeout"]
        return [binary(), "catalog", "--etcd", urls, "--timeout", f"{timeout}s"]

    def start_etcd(self):
        beat = round(10 * self.cluster.settings["timeout"])
        members = (f"{n}=http://{address(n)}:2380" for n in self.cluster.catalog_numbers)
        peer, client = (f"http://{address(self.number)}:{port}" for port in (2380, 2379))
        command = ["etcd", f"--name={self.number}", f"--data-dir={self.directory}"]
        command += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
        command += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
        command += [f"--initial-cluster={','.join(members)}", "--pre-vote"]
        command += [f"--heartbeat-interval={beat}", f"--election-timeout={10 * beat}"]
        with self.log.with_suffix(".etcd.log").open("ab") as log:
            command, facts = inside(self.number, *command), {"kind": "etcd"}
            self.etcd = Process(
                self.cluster.events, facts, command, stderr=log, env={"PATH": os.environ["PATH"]}
            )

    def await_etcd(self):
        """Until this member has caught up with a majority."""
        ask = inside(self.number, "etcdctl", f"--endpoints={address(self.number)}:2379", "get", "x")
        while subprocess.run(ask, capture_output=True, env={"PATH": os.environ["PATH"]}).returncode:
            time.sleep(0.05)

    def init(self, directory=None):
        self.await_etcd()
        super().init(directory)

    def leads(self) -> bool:
        return re.findall(r"event=(leading|deposed|ready)", self.log.read_text())[-1:] == [
            "leading"
        ]

    def kill_both(self):
        self.kill()
        self.etcd.kill()

    def start_both(self):
        self.start_etcd()
        self.start()


class Cluster:
    def __init__(self, settings: dict, record: Path):
        self.settings, self.record, self.scratch = settings, record, Path("/run/check")
        self.events, self.calls = (
            Lines(record / "events.jsonl"),
            Lines(record / "calls-driver.jsonl"),
        )
        self.threads = []
        (self.scratch / "spill").mkdir(parents=True)
        (self.scratch / "board").touch()
        self.secret = secrets.token_hex(16)
        self.write_secrets([self.secret])
        first, kind = settings["hosts"], Site if settings["sites"] else Catalog
        self.catalog_numbers = range(first, first + (settings["sites"] or 1))
        self.network = Network(self.catalog_numbers.stop, settings["mbit"])
        self.catalogs = [kind(self, number) for number in self.catalog_numbers]
        self.catalog = self.catalogs[0]
        self.catalog.init()
        self.hosts = [Host(self, number) for number in range(settings["hosts"])]

    def write_secrets(self, lines):
        new = self.scratch / "secret.new"
        new.touch(0o600)
        new.write_text("\n".join(lines) + "\n")
        new.rename(self.scratch / "secret")

    def spawn(self, function, *arguments):
        thread = threading.Thread(target=function, args=arguments, daemon=True)
        thread.start()  # First, since other threads spawn and join meanwhile.
        self.threads.append(thread)

    def join(self):
        while self.threads:
            self.threads.pop().join()
