"""A drain while a likely destination dies, and a read of all that the drained node had.

In other profiles, any node's death excuses the loss of a single copy. Here the death comes before
the drain's success, so promise 8a leaves no excuse.
"""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import plasmid.datasets
from calls import now, tree_crc
from faults import Faults
from profiles import node_name


class FaultsWithWitnesses(Faults):
    witnessing = threading.Lock()

    def drain_past_a_death(self, rng):
        """No other fault may run in the same profile."""
        if not self.witnessing.acquire(blocking=False):
            return
        host, other = rng.sample(self.cluster.hosts[self.settings["spared"] :], 2)
        reader, label = self.cluster.hosts[0].caller, f"witness{rng.getrandbits(32)}"
        items = self._objects_on(host, reader, label, rng)
        datasets = [self._dataset_on(host, f"{label}.d{n}", rng) for n in range(20)]
        stopped = self._drain_and_kill(rng, host, other)
        other.restart()
        if stopped:
            host.restart()
        refs = [ref for _, ref in items]
        reader.get(items, "get_many", lambda: reader.store.get_many(refs), drained=stopped)
        reader.free(items)
        for label, name in filter(None, datasets):
            if dataset := reader.open("dataset_open", name, label, drained=stopped)[0]:
                dataset.close()
            reader.free_dataset(label, name)
        self.witnessing.release()

    def _drain_and_kill(self, rng, host, other) -> bool:
        """Whether the host was drained and stopped."""
        start = now()
        with ThreadPoolExecutor(1) as thread:
            death = thread.submit(self._soon(rng, other.node.kill))
            died = thread.submit(now)
            result = self._ask_to_drain(host)
        death.result()
        # A holder may die just after it has confirmed. A drain that starts later has no excuse.
        if result["end"] < died.result() + self.T / 4:
            result = self._ask_to_drain(host)
        drained, end = "error" not in result, now()
        if drained:
            host.node.end("drained", host.node.interrupt)
        else:
            with host.caller.call("resume"):
                host.caller.store.resume()
        self.events.write(kind="drain", host=host.number, t=[start, end, end, now()], ok=drained)
        return drained

    @staticmethod
    def _objects_on(host, owner, label, rng) -> list:
        buffers = [rng.randbytes(rng.randrange(100, 8000)) for _ in range(1500)]
        ids, nodes = [f"{label}.{n}" for n in range(len(buffers))], [node_name(host.number)]
        homes = [host.number] * len(ids)
        return owner.make(
            "scatter", ids, buffers, homes, lambda: owner.store.scatter(buffers, nodes * len(ids))
        )

    def _dataset_on(self, host, label, rng) -> tuple | None:
        root, caller = self.cluster.scratch / label, host.caller
        root.mkdir()
        (root / "file").write_bytes(rng.randbytes(rng.choice([1000, 500_000])))
        with caller.call("dataset_put", [label], copies=1, crc=tree_crc(root)) as result:
            name = plasmid.datasets.put(caller.store, root, copies=1, label=label)
        shutil.rmtree(root)
        return None if "error" in result else (label, name)
