"""One run, inside its sandbox: storms of faults under traffic, a last audit, and the clean-up."""

import contextlib
import itertools
import json
import os
import random
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path

import plasmid
import plasmid.datasets
from board import Board, parsed, unpickled
from calls import now, tree_crc
from cluster import Cluster, run
from faults_of_catalog import FaultsOfCatalog
from profiles import CALM, STORM
from rules import leftovers

DATASET_KINDS = ("lasting_dataset", "dataset", "archived_dataset")


class Driver:
    def __init__(self, record: Path):
        self.settings = json.loads((record / "run.json").read_text())
        self.T, self.rng = self.settings["timeout"], random.Random(self.settings["seed"])
        self.cluster = Cluster(self.settings, record)
        self.events, self.hosts = self.cluster.events, self.cluster.hosts
        self.faults = FaultsOfCatalog(self.cluster)
        self.founders = self.hosts[: len(self.hosts) - self.settings["latecomers"]]
        self.traffic_over, self.delays = threading.Event(), {}

    def repeat(self, period, step, until=None):
        def loop():
            while not (until or threading.Event()).wait(period):
                step()

        threading.Thread(target=loop, daemon=True).start()

    def watch_machine(self):
        """Records the links' counters, and how long each node has waited for a core."""
        self.events.write(kind="links", t=[now()] * 4, bytes=self.cluster.network.traffic())
        for catalog in [catalog.process for catalog in self.cluster.catalogs]:
            if catalog.popen.poll() is not None and not catalog.ending:
                catalog.end("unasked", now)
                os._exit(1)
        for host in self.hosts:
            if (node := host.node) is None:
                continue
            for process in [node, *host.workers]:
                if process.popen.poll() is not None and not process.ending:
                    process.end("unasked", now)
                    os._exit(1)  # The rest of the run would show only the effects of this crash.
            with contextlib.suppress(OSError, IndexError):
                for task in Path(f"/proc/{node.pid}/task").iterdir():
                    delay = int((task / "schedstat").read_text().split()[1]) / 1e9
                    if (waited := delay - self.delays.get(task, delay)) > 0.03:
                        self.events.write(
                            kind="stall", host=host.number, t=[now() - waited] * 2 + [now()] * 2
                        )
                    self.delays[task] = delay

    def sample(self, host, kind="sample"):
        if host.node is None:
            return None
        with contextlib.suppress(plasmid.Error, OSError, IndexError):
            stats, proc = host.caller.store.stats(0.5), Path(f"/proc/{host.node.pid}")
            heap = int((proc / "status").read_text().split("RssAnon:")[1].split()[0]) * 1024
            rows = [line.split() for line in (proc / "net/tcp").read_text().splitlines()[1:]]
            queued = sum(
                int(part, 16) for row in rows if row[3] == "01" for part in row[4].split(":")
            )
            self.events.write(
                kind=kind, host=host.number, t=[now()] * 4, stats=stats, heap=heap, sockets=queued
            )
            return stats

    def change_master(self):
        """Changes one file of the master copy in one step: in place, or by renaming another over
        it.
        """
        master, times = self.cluster.record / "master", [now()]
        if not master.exists():  # The scratch directory is in tmpfs, of which nodes make no copy.
            master.mkdir()
            (self.cluster.scratch / "master").symlink_to(master)
        path = master / f"file{self.rng.randrange(3)}"
        if path.exists() and self.rng.random() < 0.5:
            with path.open("r+b", buffering=0) as file:
                file.write(self.rng.randbytes(8))
        else:
            (new := master.with_name("master.new")).write_bytes(
                self.rng.randbytes(self.rng.choice([5_000, 80_000]))
            )
            new.rename(path)
        times.append(now())
        size = sum(path.stat().st_size for path in master.iterdir())
        self.events.write(
            kind="master", crc=tree_crc(master), size=size, t=[*times, times[1], times[1]]
        )

    def change_master_sometimes(self):
        for _ in range(self.rng.choice([0, 0, 0, 0, 1, 2])):
            self.change_master()

    def tell_workers(self, word, workers):
        for worker in workers:
            worker.tell(word)
        deadline = now() + 40 * self.T
        for worker in workers:
            worker.hear(max(0, deadline - now()))

    def audit(self):
        """Reads everything that was made to last."""
        board = Board(self.cluster.scratch / "board")
        for entry in board.all("lasting"):
            self.rng.choice(self.hosts).caller.get(parsed(entry), verify=True)
        for entry in board.all("archive"):
            self.rng.choice(self.hosts).caller.get(parsed(entry), "get_many")
        for entry in board.all("lasting_job"):
            self.rng.choice(self.hosts).caller.refs(*unpickled(entry)[0], accept=True)
        for entry in board.all("keyed_job"):
            self.audit_keys(self.rng.choice(self.hosts).caller, *unpickled(entry)[0])
        for ((label, name),) in itertools.chain(*map(board.all, DATASET_KINDS)):
            dataset, _ = self.rng.choice(self.hosts).caller.open("dataset_open", name, label)
            if dataset:
                dataset.close()

    @staticmethod
    def audit_keys(caller, label, job):
        found = {}
        with caller.call("key_list", job=label, prefix="") as result:
            found = caller.store.keys(job)
            result["table"] = [[name, hash(ref)] for name, ref in found.items()]
        for ref in found.values():
            with caller.call("key_get", job=label, ref=hash(ref)) as result:
                result["crc"] = zlib.crc32(caller.store.get(ref))

    def empty_stores(self):
        """Half of the workers free their objects and stay, and the others close. The driver frees
        the rest.
        """
        workers = [worker for host in self.hosts for worker in host.workers]
        self.tell_workers("free", workers[::2])
        for worker in workers[1::2]:
            worker.end("close", worker.popen.stdin.close)
        for host in self.hosts:
            with host.caller.call("sweep") as result:
                result["left"] = [o["objects"] for o in host.caller.store.owned_here()]
                for _ in range(100):
                    host.caller.store.free(
                        [ref for o in host.caller.store.owned_here() for ref in o["refs"]]
                    )
        for row in self.hosts[0].caller.ls(accept=True):
            self.hosts[0].caller.free_dataset(row["label"], row["name"])
        self.end_jobs(self.hosts[0].caller)
        time.sleep(self.T / 4)
        deadline = now() + 4 * self.T
        for host in self.hosts:
            while now() < deadline and any(leftovers(self.sample(host) or {}).values()):
                time.sleep(0.2)
            self.sample(host, "final")
        for worker in workers[::2]:
            worker.end("close", worker.popen.stdin.close)

    @staticmethod
    def end_jobs(caller):
        for job in caller.jobs():
            if job.label != "detached":
                caller.end_job(job.label, job)
                continue
            with caller.call("sweep"):
                try:
                    caller.store.free(caller.store.refs(job))
                except plasmid.ObjectLost as error:
                    caller.store.free([*error.results, *error.lost])

    def make_lasting_jobs(self, kind):
        time.sleep(
            self.T * self.settings["join"]
        )  # A node refuses more copies than it has members.
        board = Board(self.cluster.scratch / "board")
        for copies in (1, 2, 3):
            label = f"{kind}{copies}"
            if job := self.rng.choice(self.founders).caller.job(label, copies, detached=True):
                board.announce_job(f"{kind}_job", label, job)

    def on_founders(self, step):
        for host in self.founders:
            self.cluster.spawn(getattr(host, step))
        self.cluster.join()

    def main(self):
        self.change_master()
        for catalog in self.cluster.catalogs:
            catalog.start()
        self.on_founders("start")
        # Before any worker calls, since time without samples of the links counts as idle.
        self.watch_machine()
        self.repeat(0.1, self.watch_machine)
        if "keep_in_job" in self.settings["traffic"]:
            self.make_lasting_jobs("lasting")
        if {"put_keys", "write_shuffles"} & set(self.settings["traffic"]):
            self.make_lasting_jobs("keyed")
        self.on_founders("add_workers")
        for host in self.hosts[len(self.founders) :]:
            host.lock.acquire()
            self.cluster.spawn(self.faults._join, host, self.rng.uniform(1, STORM) * self.T)
        for host in self.hosts:
            self.repeat(0.5, lambda host=host: self.sample(host))
        self.repeat(0.5, self.change_master_sometimes, self.traffic_over)
        if self.settings["flips"]:
            self.repeat(
                1 / self.settings["flips"], lambda: self.faults._flip(self.rng), self.traffic_over
            )

        end = now() + self.settings["seconds"]
        time.sleep(self.T / 2)
        while (left := end - now() - CALM * self.T) > self.T:
            self.faults._storm(left if left < (STORM + CALM + 3) * self.T else STORM * self.T)
            time.sleep(CALM * self.T)
        self.traffic_over.set()
        self.tell_workers("stop", [worker for host in self.hosts for worker in host.workers])
        self.audit()
        self.empty_stores()
        for host in self.hosts:
            host.caller.store.close()
            host.node.end("stop", host.node.popen.terminate)
        for catalog in self.cluster.catalogs:
            catalog.process.end("stop", catalog.process.popen.terminate)
        files = [
            str(path)
            for root in ("/dev/shm", self.cluster.scratch / "spill")
            for path in Path(root).iterdir()
        ]
        self.events.write(kind="finished", t=[now()] * 4, files=files)


def _script_failed(arguments):
    traceback.print_exception(arguments.exc_value)
    os._exit(2)


if __name__ == "__main__":
    threading.excepthook = _script_failed
    for private in ("/run", "/dev/shm"):
        run("mount", "-t", "tmpfs", "-o", "size=16g", "tmpfs", private)
    Driver(Path(sys.argv[1])).main()
    os._exit(0)
