"""The faults. Each public method of Faults is one fault, from its start to its end, on a thread of
its own.
"""

import contextlib
import mmap
import os
import random
import re
import secrets
import signal
import subprocess
import threading
import time
from pathlib import Path

from calls import now
from cluster import inside, run
from profiles import address
from traffic import MARK

CHOKE = """table inet choke { chain input {
  type filter hook input priority 0; meta l4proto tcp meta length > 900 reject with tcp reset;
}; }"""

REFUSE = """table inet {} {{ chain input {{
  type filter hook input priority 0; iif eth0 meta l4proto tcp reject with tcp reset;
}}; }}"""


class Faults:
    def __init__(self, cluster):
        self.cluster, self.settings, self.events = cluster, cluster.settings, cluster.events
        self.T, self.rng = (
            self.settings["timeout"],
            random.Random(f"{self.settings['profile']} {self.settings['seed']}"),
        )
        self.numbers, self.only_rack = range(self.settings["hosts"]), None
        self.reloading, self.choking = threading.Lock(), threading.Lock()

    def _storm(self, seconds):
        """Starts faults at random for so long, and returns once all have ended."""
        weights, end = self.settings["faults"], now() + seconds
        self.only_rack = None
        if self.settings["one_rack"]:
            self.only_rack = self._rack(self.rng)
        while (
            weights
            and (gap := self.rng.expovariate(1 / (self.settings["fault_gap"] * self.T)))
            < end - now()
        ):
            time.sleep(gap)
            name = self.rng.choices(list(weights), weights.values())[0]
            self.events.write(kind="fault", name=name, t=[now()] * 4)
            self.cluster.spawn(getattr(self, name), random.Random(self.rng.random()))
        time.sleep(max(0, end - now()))
        self.cluster.join()

    def _length(self, rng) -> float:
        """Too short to excuse an error, in between, or long enough to demand one."""
        return self.T * rng.uniform(
            *rng.choices([(0.02, 0.45), (0.5, 1.1), (1.2, 2.5), (3, 4)], [8, 2, 9, 1])[0]
        )

    def _victim(self, rng) -> int:
        return rng.choice(self.only_rack or self.numbers[self.settings["spared"] :])

    def _during(self, seconds, begin, end, **facts):
        times = [now()]
        begin()
        times.append(now())
        seconds() if callable(seconds) else time.sleep(seconds)
        times.append(now())
        end()
        self.events.write(**facts, t=[*times, now()])

    @contextlib.contextmanager
    def _host(self, number):
        """Gives a list of that host, or an empty one if another fault has its node."""
        host = self.cluster.hosts[number]
        if not host.lock.acquire(blocking=False):
            yield []
            return
        try:
            yield [host]
        finally:
            host.lock.release()

    # Processes.

    def kill_node(self, rng, number=None):
        with self._host(self._victim(rng) if number is None else number) as hosts:
            for host in hosts:
                host.node.kill()
                time.sleep(0 if rng.random() < 0.3 else self._length(rng))
                host.restart()

    def kill_rack(self, rng):
        for number in self._rack(rng):
            self.cluster.spawn(self.kill_node, rng, number)

    def freeze_node(self, rng, number=None, seconds=None):
        with self._host(self._victim(rng) if number is None else number) as hosts:
            for host in hosts:
                self._freeze(host, seconds or self._length(rng))

    def _freeze(self, host, seconds):
        node = host.node
        self._during(seconds, node.freeze, node.thaw, kind="freeze_node", host=host.number)

    def kill_worker(self, rng):
        with self._host(self._victim(rng)) as hosts:
            for host in hosts:
                worker = host.workers.pop(rng.randrange(len(host.workers)))
                worker.kill() if rng.random() < 0.7 else worker.end(
                    "close", worker.popen.stdin.close
                )
                host.add_workers()

    def freeze_worker(self, rng, number=None, seconds=None):
        workers = list(self.cluster.hosts[self._victim(rng) if number is None else number].workers)
        for worker in rng.sample(workers, min(1, len(workers))):
            if worker.freezing.acquire(blocking=False):
                facts = {**worker.facts, "kind": "freeze_worker"}
                self._during(seconds or self._length(rng), worker.freeze, worker.thaw, **facts)
                worker.freezing.release()

    def drain_rack(self, rng):
        for number in self._rack(rng):
            self.cluster.spawn(self.drain, rng, number)

    def drain(self, rng, number=None, rival=None):
        """A forced drain. The node is then stopped if that succeeded, and otherwise put back in
        service. `rival(rng, host)` comes first, and may return a function to run beside the drain.
        """
        with self._host(self._victim(rng) if number is None else number) as hosts:
            for host in hosts:
                times = [now()]
                beside = threading.Thread(target=rival and rival(rng, host), daemon=True)
                beside.start()
                result = self._ask_to_drain(host)
                beside.join()
                times.append(now())
                time.sleep(rng.choice([0, 0.3 * self.T]))
                times.append(now())
                stop = "error" not in result and rng.random() < 0.8
                if stop:
                    host.node.end("drained", host.node.interrupt)
                else:
                    with host.caller.call("resume"):
                        host.caller.store.resume()
                self.events.write(
                    kind="drain", host=host.number, t=[*times, now()], ok="error" not in result
                )
                if stop:
                    time.sleep(self._length(rng) / 2)
                    host.restart()

    def _ask_to_drain(self, host, **facts) -> dict:
        with host.caller.call("drain", **facts) as result:
            host.caller.store.drain(force=True, patience=2 * self.T)
        return result

    @staticmethod
    def _soon(rng, function, *arguments):
        """Lets a drain get some way first. One takes from a millisecond to a second."""
        return lambda: (time.sleep(0.001 * 500 ** rng.random()), function(*arguments))

    def racing_drain(self, rng):
        """A drain, and at the same moment something that must not make it lose anything."""
        rivals = [self._other_drain, self._same_drain, self._cancel, self._pause, self._silence]
        self.drain(rng, rival=rng.choice(rivals))

    def _other_drain(self, rng, host):
        """The next node is the first in line for what this one gives up."""
        number = host.number + 1 if host.number + 1 in self.numbers else self._victim(rng)
        number = rng.choice([number, self._victim(rng)])
        return self._soon(rng, self.cluster.spawn, self.drain, random.Random(rng.random()), number)

    def _same_drain(self, rng, host):
        return self._soon(rng, self._ask_to_drain, host)

    def _cancel(self, rng, host):
        """Starts a drain and cancels it, so that its late messages meet the next one."""
        first = threading.Thread(target=lambda: self._ask_to_drain(host, cancelled=True))
        first.start()
        with host.caller.call("resume"):
            self._soon(rng, host.caller.store.resume)()
        return first.join

    def _pause(self, rng, host):
        return self._soon(rng, self._freeze, host, self._length(rng))

    def _silence(self, rng, _host):
        """Of another node, which may be the owners' or the drain's destination."""
        fault = rng.choice([self.freeze_node, self.freeze_worker, self.refuse])
        number, own_rng = rng.choice(self.numbers), random.Random(rng.random())
        return self._soon(rng, self.cluster.spawn, fault, own_rng, number)

    def reload(self, rng):
        """Changes the secret, in the three steps of docs/operations.md."""
        with self.reloading:
            old, new = self.cluster.secret, secrets.token_hex(16)
            for lines in ([old, new], [new, old], [new]):
                self.cluster.write_secrets(lines)
                with (catalog := self.cluster.catalog).lock:
                    self._reload(catalog.process, catalog)
                for host in self.cluster.hosts:
                    with host.lock:
                        self._reload(host.node, host)
            self.cluster.secret = new

    def _reload(self, process, host):
        start, before = now(), host.log.read_text().count("secrets_reloaded")
        process.popen.send_signal(signal.SIGHUP)
        # The log shows ten lines of a kind in a minute, so a missing line proves nothing.
        while now() < start + 0.3 and host.log.read_text().count("secrets_reloaded") == before:
            time.sleep(0.005)
        failed = "reload_failed" in host.log.read_text()
        self.events.write(
            kind="reload", host=host.number, t=[start, start, now(), now()], failed=failed
        )

    # The network.

    def _cut(self, pairs, seconds, **facts):
        self._during(seconds, *self._cutting(pairs), **self._cut_of(pairs), **facts)

    def _cutting(self, pairs) -> tuple:
        """Two functions: one cuts these paths, and the other mends them."""
        elements = [f"{address(a)} . {address(b)}" for a, b in pairs]
        change = self.cluster.network.change
        return lambda: change("cut", elements, 1), lambda: change("cut", elements, -1)

    def _cut_of(self, pairs) -> dict:
        """Paths to the catalog are recorded apart, since they excuse less than those to a node."""
        return {
            "kind": "cut",
            "pairs": [pair for pair in pairs if max(pair) in self.numbers],
            "from_catalog": sorted({min(pair) for pair in pairs if max(pair) not in self.numbers}),
        }

    def _others(self, group) -> list:
        return [n for n in [*self.numbers, *self.cluster.catalog_numbers] if n not in group]

    def _pairs(self, rng, group, others=None) -> list:
        """The paths between two groups: both ways, or half of the time one way only."""
        others = others or self._others(group)
        out, back = [[a, b] for a in group for b in others], [[b, a] for a in group for b in others]
        return rng.choice([out, back, out + back, out + back])

    def _rack(self, rng) -> list:
        racks = self.settings["racks"] or 3
        return self.only_rack or list(self.numbers[rng.randrange(racks) :: racks])

    def cut_host(self, rng):
        self._cut(self._pairs(rng, [self._victim(rng)]), self._length(rng))

    def cut_pair(self, rng):
        a, b = rng.sample(self.numbers, 2)
        self._cut(self._pairs(rng, [a], [b]), 1.5 * self._length(rng))

    def cut_some(self, rng):
        a, *others = rng.sample(self.numbers, len(self.numbers) // 2 + 1)
        self._cut(self._pairs(rng, [a], others), self._length(rng))

    def cut_rack(self, rng):
        self._cut(self._pairs(rng, self._rack(rng)), self._length(rng))

    def split(self, rng):
        self._cut(
            self._pairs(rng, rng.sample(self.numbers, len(self.numbers) // 2)), self._length(rng)
        )

    def blink(self, rng):
        """A cut of just under half a timeout."""
        self._cut(self._pairs(rng, [self._victim(rng)]), rng.uniform(0.4, 0.46) * self.T)

    def flap(self, rng):
        """Short cuts with long gaps, which must give no error, or longer cuts with tiny gaps."""
        pairs, gentle = self._pairs(rng, [self._victim(rng)]), rng.random() < 0.5
        for _ in range(rng.randint(2, 6)):
            self._cut(pairs, self.T * (rng.uniform(0.03, 0.2) if gentle else rng.uniform(0.2, 0.9)))
            time.sleep(self.T * (rng.uniform(0.2, 0.4) if gentle else rng.uniform(0, 0.05)))

    def refuse(self, rng, number=None):
        """A cut by a firewall that answers with resets, as a machine without a node does."""
        number = rng.choice(self.numbers) if number is None else number
        table = f"refuse{secrets.token_hex(4)}"
        self._during(
            self._length(rng),
            lambda: run(*inside(number, "nft", "-f", "-"), lines=[REFUSE.format(table)]),
            lambda: run(*inside(number, "nft", "delete", "table", "inet", table)),
            **self._cut_of([[other, number] for other in self._others([number])]),
        )

    def relay_of_faults(self, rng):
        """Faults of one host that each begin just before the last one ends."""
        number = self._victim(rng)
        for _ in range(3):
            seconds = rng.uniform(0.3, 0.9) * self.T

            def cut(rng, number, seconds):
                return self._cut(self._pairs(rng, [number]), seconds)

            self.cluster.spawn(
                rng.choice([cut, cut, self.freeze_node, self.freeze_worker]), rng, number, seconds
            )
            time.sleep(0.85 * seconds)

    def resets(self, rng, number=None):
        """Resets all of one node's connections, again and again."""
        number, period, end = (
            self._victim(rng) if number is None else number,
            rng.choice([0.02, 0.05, 0.3]),
            now() + rng.uniform(0.2, 6) * self.T,
        )

        def storm():
            while now() < end:
                subprocess.run(
                    inside(number, "ss", "-K", "-t", "state", "established"),
                    capture_output=True,
                    check=False,
                )
                time.sleep(period)

        self._during(storm, now, now, kind="resets", host=number)

    def choke(self, rng):
        """For six timeouts, resets each connection that brings payload. Probes still pass."""
        if self.choking.acquire(blocking=False):
            number = self._victim(rng)

            def begin():
                return run(*inside(number, "nft", "-f", "-"), lines=[CHOKE])

            def end():
                return run(*inside(number, "nft", "delete", "table", "inet", "choke"))

            self._during(6 * self.T, begin, end, kind="choke", host=number)
            self.choking.release()

    def _spell(self, rng, kind, name):
        number, change = self._victim(rng), self.cluster.network.change
        begin, end = (lambda step=step: change(name, [address(number)], step) for step in (1, -1))
        self._during(rng.uniform(0.5, 3) * self.T, begin, end, kind=kind, host=number)

    def loss(self, rng):
        """Drops 2% of one host's packets."""
        self._spell(rng, "loss", "lossy")

    def damage(self, rng):
        """Overwrites a byte in some of the packets to one host, so that TCP does not notice."""
        self._spell(rng, "damage", "damaged")

    # Memory.

    def _flip(self, rng):
        """Flips a bit of a fragile object, in a node's store or spill file."""
        host = self.cluster.hosts[self._victim(rng)]
        with contextlib.suppress(OSError, ValueError):
            where = "/spill/#" if self.settings["spill"] and rng.random() < 0.3 else "/dev/shm/#"
            paths = [
                path
                for path in Path(f"/proc/{host.node.pid}/fd").iterdir()
                if where in os.readlink(path)
            ]
            for path in paths[:1]:
                with open(path, "r+b", buffering=0) as file:
                    self._flip_in(file.fileno(), host.number, rng)

    def _flip_in(self, fd, number, rng):
        size = os.fstat(fd).st_size
        for _ in range(20):
            start = int(size * rng.random() ** 2) // mmap.PAGESIZE * mmap.PAGESIZE
            if found := re.search(
                re.escape(MARK) + rb"([\w. ]{22})>", os.pread(fd, 1 << 14, start)
            ):
                begun, place = now(), start + found.start()
                if os.pread(fd, 32, place) == found[0]:
                    os.pwrite(fd, b"?", place + 31)
                    # If another object has just taken the place, any object of this host may have
                    # been hit.
                    sure = os.pread(fd, 31, place) == found[0][:31]
                    hit = found[1].decode().strip() if sure else None
                    return self.events.write(
                        kind="flip", host=number, obj=hit, t=[begun, now(), now(), now()]
                    )
