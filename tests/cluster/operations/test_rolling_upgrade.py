"""This release beside the make-believe next one of tools/next_release.py, under load and faults."""

import contextlib
import os
import pickle
import subprocess
import sys
from pathlib import Path

import pytest

import upgrade_worker
from support import PATIENCE_SECONDS, PROGRAM, ROOT, frozen, run, wait_until

sys.path.append(str(ROOT / "tools"))
import next_release

NODES = 4
THIS, NEXT = False, True

# In between, each kind of link has had each release at each end.
UPGRADE = "worker 0, worker 1, node 1, crash 2, catalog, node 0, node 3, worker 2, worker 3"
ROLLBACK = "catalog, node 3, worker 0, crash 1, node 0, worker 3, worker 2, node 2, worker 1"
MUST_BE_SEEN = {
    "kind: node to node",
    "kind: node to worker",
    "kind: worker to node",
    "kind: worker to worker",
    "kind: node to catalog",
    "kind: catalog to node",
    "field: to an owner, through an old node",
    "field: from an owner, through an old node",
    "row: with the field",
    "row: without the field",
    "row: of the further table",
}


class MixedCluster:
    def __init__(self, cluster, record: Path, cleanup: contextlib.ExitStack):
        self.cluster, self.record, self.cleanup = cluster, record, cleanup
        self.programs = {THIS: cluster.catalog.command[0], NEXT: str(next_release.PROGRAM)}
        self.stores = [cluster.connect(index) for index in range(NODES)]
        self.job = self.stores[0].job("upgraded", copies=2, detached=True)
        record.touch()
        self.workers = [self.start_worker(index, THIS) for index in range(NODES)]

    def start_worker(self, index: int, release: bool) -> subprocess.Popen:
        path = {"PYTHONPATH": str(next_release.PYTHON_PATH)} if release == NEXT else {}
        socket = self.cluster.nodes[index].socket
        worker = subprocess.Popen(
            [sys.executable, upgrade_worker.__file__, socket, self.record],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | path,
        )
        self.cleanup.enter_context(worker)
        self.cleanup.callback(worker.kill)
        return worker

    def ask(self, workers: list[subprocess.Popen], name: str, arguments: list[tuple]) -> list:
        for worker, given in zip(workers, arguments, strict=True):
            pickle.dump((name, given), worker.stdin)
            worker.stdin.flush()
        return [pickle.load(worker.stdout) for worker in workers]

    def replace(self, step: str, release: bool) -> None:
        """Another node is frozen meanwhile, unless a drain would wait for that."""
        print(step, "to", "the next" if release else "this one")
        what, _, number = step.partition(" ")
        index = int(number or 0)
        server = self.cluster.catalog if what == "catalog" else self.cluster.nodes[index]
        if what == "node":
            self.ask([self.workers[index]], "pause", [()])
            server.process.terminate()
            assert server.process.wait(PATIENCE_SECONDS) == 0, server.log.read_text()
        with frozen(self.cluster.nodes[(index + 1) % NODES]):
            if what == "worker":
                assert self.workers[index].poll() is None
                self.workers[index].kill()
                self.workers[index] = self.start_worker(index, release)
            else:
                assert server.running or what == "node", server.log.read_text()
                server.command[0] = self.programs[release]
                server.restart()

    def is_whole(self) -> bool:
        signs = ("catalog_away", "members_suspect", "objects_short_of_copies", "objects_lost")
        return all(
            len(store.nodes()) == NODES and not any(map(store.stats().get, signs))
            for store in self.stores
        )

    def check(self) -> None:
        """Now no call may fail, and nothing that was confirmed may have been undone."""
        wait_until(self.is_whole, "the cluster is whole again")
        offers = self.ask(self.workers, "offer", [()] * NODES)
        for offer in offers:
            self.ask(self.workers, "take", [offer] * NODES)
        self.ask(self.workers, "withdraw", offers[1:] + offers[:1])
        confirmed = [line.split() for line in self.record.read_text().split("\n")[:-1]]
        saved = [key for what, key in confirmed if what == "saved"]
        keys = self.stores[0].keys(self.job)
        assert keys.keys().isdisjoint(key for what, key in confirmed if what == "freed")
        views = self.stores[0].get_many([keys[key] for key in saved])
        assert views == list(map(upgrade_worker.bytes_of, saved))

    def oldest_protocols(self) -> set[int]:
        """This process's own connections must not count."""
        for store in self.stores:
            store.close()
        asked = self.ask(self.workers, "oldest_protocol", [()] * NODES)
        self.stores = [self.cluster.connect(index) for index in range(NODES)]
        return set(asked)


@pytest.mark.timeout(1200)
def test_a_cluster_is_upgraded_and_rolled_back_one_process_at_a_time(
    start_cluster, scratch, monkeypatch
):
    if not next_release.is_built():
        pytest.skip("run `make build-next` first")
    (traces := scratch / "traces").mkdir()
    monkeypatch.setenv("PLASMID_NEXT_TRACES", str(traces))
    with contextlib.ExitStack() as cleanup:
        cluster = start_cluster(NODES, store="128MiB", timeout="20s", encrypt=True)
        mixed = MixedCluster(cluster, scratch / "record", cleanup)
        [protocol] = mixed.oldest_protocols()
        for release, steps in ((NEXT, UPGRADE), (THIS, ROLLBACK), (NEXT, "catalog")):
            for step in steps.split(", "):
                mixed.replace(step, release)
                mixed.check()
                if step == "node 1":
                    status = run(PROGRAM, "status", "--socket", cluster.nodes[0].socket).stdout
                    assert f"Upgrade some process still has protocol {protocol}" in status
            oldest = protocol + (steps == UPGRADE)
            wait_until(lambda it=oldest: mixed.oldest_protocols() == {it}, "all say so")
        assert not any("worker_dropped" in node.log.read_text() for node in cluster.nodes)
        assert set(mixed.stores[0].refs(mixed.job)) >= set(
            mixed.stores[0].keys(mixed.job, "kept/").values()
        )

    seen = {line for trace in traces.iterdir() for line in trace.read_text().splitlines()}
    assert seen >= MUST_BE_SEEN
    with_field, without = (
        {line.partition(": ")[2] for line in seen if line.startswith(f"{how} the field")}
        for how in ("with", "without")
    )
    print(f"{len(with_field)} kinds came with the further field, and {len(without)} without.")
    assert len(with_field & without) >= 100
