"""Machines that come and go: joins, SIGTERM, rolling restarts, lost power and removals."""

import re
import threading
import time

from calls import now
from profiles import GRACE, node_name
from witnessed_drain import FaultsWithWitnesses


class FaultsOfMembers(FaultsWithWitnesses):
    rolling = threading.Lock()

    def _join(self, host, delay):
        """REQUIRES: the caller has taken the lock of this host, which has never had a node."""
        time.sleep(delay)
        host.restart()
        host.lock.release()

    def terminate(self, rng, number=None):
        with self._host(self._victim(rng) if number is None else number) as hosts:
            for host in hosts:
                self._terminate(rng, host)
                time.sleep(self._length(rng) / 2)
                host.restart()

    def _terminate(self, rng, host):
        """SIGTERM. The workers go on for a while and leave, or now and then stay to the end."""
        start, node = now(), host.node
        deadline = start + GRACE * self.T
        node.popen.terminate()
        time.sleep(rng.choice([0, 0.1, 0.5]) * self.T)
        node.ending, node.left_early = True, node.popen.poll() is not None
        earliest = deadline
        if rng.random() >= self.settings["stayers"]:
            leaving, host.workers = host.workers, []
            for worker in leaving:
                worker.end("close", worker.popen.stdin.close)
            earliest = now()
            host.caller.store.close()

        def said():
            return host.log.read_text().rpartition("event=draining")[2]

        def admits_loss():
            return "may be lost" in said() or (earliest == deadline and "objects end too" in said())

        node.await_exit(earliest, deadline, admits_loss)
        times = [start, start, now(), now()]
        awaited_owners = bool(re.search(r" objects=(\d+) of_silent_owners=\1\b", said()))
        self.events.write(
            kind="drain",
            host=host.number,
            t=times,
            workers_left=earliest,
            awaited_owners=awaited_owners,
        )

    def terminate_rack(self, rng):
        for number in self._rack(rng):
            if number >= self.settings["spared"]:
                self.cluster.spawn(self.terminate, rng, number)

    def rolling_restart(self, rng):
        """Every node in turn, with plain SIGTERM and no pause between two."""
        if not self.rolling.acquire(blocking=False):
            return
        for host in rng.sample(self.cluster.hosts, len(self.numbers)):
            with host.lock:
                self._terminate(rng, host)
                host.restart()
        self.rolling.release()

    def lose_power(self, rng, number=None, meanwhile=None):
        """The node dies, and its machine closes no connection and refuses no dial."""
        with self._host(self._victim(rng) if number is None else number) as hosts:
            for host in hosts:

                def stay_dark(host=host):
                    host.node.kill()
                    time.sleep(self._length(rng))
                    if meanwhile:
                        meanwhile(host)

                others = self._others([host.number])
                pairs = [pair for o in others for pair in ([host.number, o], [o, host.number])]
                self._cut(pairs, stay_dark, dark=True, host=host.number)
                host.restart()

    def lose_rack(self, rng):
        for number in self._rack(rng):
            if number >= self.settings["spared"]:
                self.cluster.spawn(self.lose_power, rng, number)

    def remove(self, rng):
        """An operator declares a vanished machine gone."""
        self.lose_power(rng, meanwhile=lambda host: (self._remove(host), time.sleep(2 * self.T)))

    def remove_living(self, rng):
        """The node rejoins, and keeps its jobs' primaries. Only for traffic that is all in jobs."""
        with self._host(self._victim(rng)) as hosts:
            for host in hosts:
                self._remove(host, force=True)

    def _remove(self, host, force=False):
        """REQUIRES: the first host is spared."""
        operator, start = self.cluster.hosts[0].caller, now()
        with operator.call("remove") as result:
            operator.store.remove_node(node_name(host.number), force=force)
        times, ok = [start, now(), now(), now()], "error" not in result
        self.events.write(kind="removal", host=host.number, t=times, ok=ok, living=force)
