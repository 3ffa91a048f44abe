"""A worker of the test of rolling upgrades, which runs it with either release's package.

It keeps up a load that may fail while a node is away, and does each request on its standard input,
which may not. It writes down each key that is confirmed as saved or as freed.
"""

import itertools
import os
import pickle
import random
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import plasmid

AWAY = (plasmid.NodeUnreachable, plasmid.ObjectLost, plasmid.OwnerDied)


def bytes_of(key: str) -> bytes:
    draw = random.Random(key)
    return draw.randbytes(draw.choice([10, 1000, 20_000]))


class Worker:
    def __init__(self, socket: str, record: str):
        self.store = plasmid.connect(socket)
        [self.job] = self.store.jobs()
        self.record = os.open(record, os.O_WRONLY | os.O_APPEND)
        self.names = (f"{os.getpid()}/{number}" for number in itertools.count())
        self.turn = threading.Lock()
        self.to_keep = 0
        self.is_paused = False
        self.owned = []

    def note(self, what: str, keys: list[str]) -> None:
        os.write(self.record, "".join(f"{what} {key}\n" for key in keys).encode())

    def save(self, prefix: str) -> list[str]:
        keys = [prefix + next(self.names) for _ in range(6)]
        homes = random.choices(self.store.nodes(), k=len(keys))
        self.store.scatter(list(map(bytes_of, keys)), homes, job=self.job, keys=keys)
        return keys

    def read(self, keys: list[str]) -> list[plasmid.Ref]:
        refs = [self.store.lookup(self.job, key) for key in keys]
        assert self.store.get_many(refs) == list(map(bytes_of, keys))
        return refs

    def take_step(self) -> None:
        store = self.store
        if self.to_keep > 0:
            self.to_keep -= 1
            self.note("saved", self.save("kept/"))
        store.free(self.read(passing := self.save("passing/")))
        self.note("freed", passing)
        if kept := list(store.keys(self.job, "kept/")):
            self.read(random.choices(kept, k=6))
        with store.scope():
            buffers = [os.urandom(size) for size in (100, 300_000)]
            refs = store.scatter(buffers, random.choices(store.nodes(), k=2), copies=2)
            assert store.get_many(refs) == buffers

    def keep_up_load(self) -> None:
        while True:
            time.sleep(0.02)
            try:
                with self.turn:
                    if not self.is_paused:
                        self.take_step()
            except AWAY:
                pass
            except BaseException:
                traceback.print_exc()
                os._exit(1)

    def pause(self) -> None:
        """Leaves nothing that would keep its node after SIGTERM."""
        self.is_paused = True
        self.store.free(self.owned)

    def oldest_protocol(self) -> int:
        return self.store.overview(self.store.node)["stats"]["oldest_protocol"]

    def offer(self) -> tuple:
        """Makes one thing of each kind, for the others to read."""
        store, key = self.store, next(self.names)
        self.is_paused, self.to_keep = False, 2
        self.take_step()
        store.free(self.owned)
        self.owned = store.put_many([bytes_of(key), random.Random(key).randbytes(1 << 20)])
        store.push(self.owned[0], random.choice(store.nodes())).wait()
        shuffle = store.shuffle(self.job, key, producers=1, partitions=2)
        assert store.write_shuffle(shuffle, 0, [(1, bytes_of(key))])
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "file").write_bytes(bytes_of(key))
            dataset = plasmid.datasets.put(store, directory)
        return key, self.owned, shuffle, dataset

    def take(self, key: str, owned: list[plasmid.Ref], shuffle: plasmid.Shuffle, dataset: str):
        store, data = self.store, bytes_of(key)
        assert store.get_many(owned) == [data, random.Random(key).randbytes(1 << 20)]
        assert list(store.stream(owned[:1])) == [(owned[0], data)]
        store.free(store.adopt(owned[0]))
        assert owned[1].home in store.locations(owned[1])
        assert list(store.read_shuffle(shuffle, 1)) == [(0, data)]
        with plasmid.datasets.open(store, dataset) as opened:
            assert Path(opened.path, "file").read_bytes() == data

    def withdraw(self, _key: str, _owned: list, shuffle: plasmid.Shuffle, dataset: str) -> None:
        self.store.free_shuffle(shuffle)
        plasmid.datasets.free(self.store, dataset)


if __name__ == "__main__":
    worker = Worker(*sys.argv[1:])
    threading.Thread(target=worker.keep_up_load, daemon=True).start()
    while sys.stdin.buffer.peek():
        name, arguments = pickle.load(sys.stdin.buffer)
        with worker.turn:
            pickle.dump(getattr(worker, name)(*arguments), sys.stdout.buffer)
        sys.stdout.flush()
    os._exit(0)
