"""The kinds of traffic that a worker makes."""

import asyncio
import contextlib
import itertools
import json
import random
import shutil
import threading
import time
import zlib
from pathlib import Path

import plasmid
import plasmid.aio
import plasmid.datasets
from board import Board, parsed
from calls import Caller, Lines, dataset_crc, now, tree_crc
from profiles import MIB, node_name

# An object whose bits may be flipped repeats this, its id, and ">", in 32 bytes.
MARK = b"<FRAGILE "


class Traffic:
    def __init__(self, record: Path, scratch: Path, name: str, host: int):
        self.run = json.loads((record / "run.json").read_text())
        self.T, self.name, self.host, self.scratch = self.run["timeout"], name, host, scratch
        self.lines = Lines(record / f"calls-{name}.jsonl")
        self.store = plasmid.connect(scratch / f"{host}.sock", reconnect=self.run["reconnect"])
        self.me = Caller(self.lines, name, host, self.store)
        self.board = Board(scratch / "board")
        self.rng = random.Random(f"{self.run['seed']} {name}")
        self.noise = memoryview(self.rng.randbytes(8 * MIB))
        self.numbers, self.stopping = itertools.count(), threading.Event()
        self.hosts = range(self.run["hosts"])
        self.popularity = [1 / (1 + (h + self.run["seed"]) % len(self.hosts)) for h in self.hosts]
        self.mine = {}  # Batches that this worker has yet to free: first id -> (when, items).
        self.visits, self.followed = {}, 0

    # What all kinds of traffic use.

    def pause(self, mean):
        busy = self.popularity[self.host] ** 0.4 * 1.5
        self.stopping.wait(self.rng.expovariate(1 / mean) * self.run["pace"] / busy)

    def chance(self, p) -> bool:
        return self.rng.random() < p

    def new_id(self) -> str:
        return f"{self.name}.{next(self.numbers)}"

    def small_sizes(self, most=16) -> list:
        if self.chance(0.03):
            return [self.rng.randrange(0, 2000) for _ in range(300)]
        return [int(1000 * 200 ** self.rng.random()) for _ in range(self.rng.randint(1, most))]

    def content(self, uid, size, fragile):
        if fragile:
            return ((MARK + uid.encode().ljust(22) + b">") * (size // 32 + 1))[:size]
        start = self.rng.randrange(len(self.noise) - size)
        return self.noise[start : start + size]

    def some_hosts(self, count) -> list:
        return self.rng.choices(self.hosts, self.popularity, k=count)

    def make(self, op, sizes, life, homes=None, sturdy=False, **options) -> list:
        """Makes objects, which tidy() frees after `life` seconds."""
        store, ids = self.store, [self.new_id() for _ in sizes]
        if "copies" in options:
            options["copies"] = min(options["copies"], self.run.get("most_copies", 3))
        fragile = self.run["flips"] and op != "create" and not sturdy and self.chance(0.4)
        buffers = [self.content(uid, size, fragile) for uid, size in zip(ids, sizes, strict=False)]
        homes = homes or (self.some_hosts(len(ids)) if op == "scatter" else [self.host] * len(ids))
        names = [node_name(home) for home in homes]

        def create():
            with store.create(sizes[0], **options) as draft:
                buffer = draft.buffer
                buffer[:] = buffers[0]
            buffer[:] = bytes(sizes[0])  # This must not reach the object.
            return [draft.ref]

        async def cancellable_scatter():
            return await plasmid.aio.AsyncStore(store).scatter(buffers, names, **options)

        function = {
            "put": lambda: [store.put(buffers[0], **options)],
            "put_many": lambda: store.put_many(buffers, **options),
            "scatter": lambda: store.scatter(buffers, names, **options),
            "create": create,
            "cancellable": lambda: asyncio.run(cancellable_scatter()),
        }["cancellable" if "timeout" in options else op]
        return self.own(self.me.make(op, ids, buffers, homes, function, **options), life)

    def own(self, items, life) -> list:
        if items:
            self.mine[items[0][0]] = (now() + life, items)
        return items

    def make_any(self, life, most=16, **options) -> list:
        op = self.rng.choice(["put", "create", "put_many", "scatter", "scatter", "scatter"])
        sizes = self.small_sizes(most)
        return self.make(op, sizes[:1] if op in ("put", "create") else sizes, life, **options)

    def look(self, host, items, **purpose):
        """Asks another node what it holds, over a connection that owns nothing."""
        if self.run["brief_visits"]:
            path = self.scratch / f"{host}.sock"
            with contextlib.suppress(plasmid.Error), plasmid.connect(path, 0.2) as store:
                Caller(self.lines, self.name, host, store).contains(items, visit=True, **purpose)
            return
        try:
            if host not in self.visits:
                store = plasmid.connect(self.scratch / f"{host}.sock", 0.2, reconnect=False)
                self.visits[host] = Caller(self.lines, self.name, host, store)
            visit = self.visits[host]
        except (plasmid.Error, KeyError):
            return
        if visit.contains(items, visit=True, **purpose).get("error") == "NodeUnreachable":
            self.visits.pop(host, None)
            visit.store.close()

    # Traffic of objects. Each method is one step of a thread.

    def produce(self):
        options = {"copies": self.rng.choice([1, 1, 1, 2, 2, 3]), "detached": self.chance(0.2)}
        life = self.rng.uniform(0.2, 3) * self.T
        if self.chance(0.1):
            self.in_scope(life)
        elif self.chance(0.1):
            options["timeout"] = self.rng.choice([0.001, 0.01, 0.3])
            self.board.announce("small", self.make("scatter", self.small_sizes(), life, **options))
        elif items := self.make_any(life, **options):
            if options["copies"] > 1:
                self.me.locations(self.rng.choice(items))
            self.board.announce("small", items)
        self.pause(0.25)

    def in_scope(self, life):
        scope = self.store.scope()
        scope.__enter__()
        ending, kept = self.make_any(life), self.make_any(life)
        self.board.announce("small", ending + kept + self.make_any(life, detached=True))
        scope.keep([ref for _, ref in kept])
        self.pause(0.1)
        with self.me.call("free", [uid for uid, _ in ending], scope=True) as result:
            scope.__exit__(None, None, None)
        if ending and "error" not in result:
            self.mine.pop(ending[0][0], None)

    def produce_large(self):
        size = int(260_000 * 16 ** self.rng.random())
        op, copies = self.rng.choice(["put", "create", "scatter"]), self.rng.choice([1, 1, 1, 2])
        self.board.announce("large", self.make(op, [size], 2 * self.T, copies=copies))
        self.pause(3)

    def pick_small(self) -> list:
        """Mostly from the last few seconds, and sometimes old enough to have been freed."""
        entry = self.board.pick("small", self.rng, 1000 if self.chance(0.3) else 80)
        return parsed(self.rng.sample(entry, self.rng.randint(1, len(entry))) if entry else [])

    def read(self, how=None):
        how = how or self.rng.choice(
            ["get", "get", "get_many", "get_many", "stream", "large", "adopt", "free"]
        )
        items = (
            parsed(self.board.pick("large", self.rng, 30)) if how == "large" else self.pick_small()
        )
        options = self.checked(0.25)
        if items and how in ("get", "large"):
            if self.chance(0.1):
                self.me.get(items[:1], timeout=self.rng.choice([0.001, 0.02, 0.5]))
            failed = [view for view in self.me.get(items[:1], **options) if isinstance(view, str)]
            if failed and self.chance(0.5):
                self.me.get(items[:1])
        elif items and how in ("get_many", "stream"):
            for _ in range(self.rng.randrange(4)):
                items += self.pick_small()
            if self.chance(0.1):
                items += parsed(self.board.pick("large", self.rng, 30))
            if how == "stream":
                self.me.stream(items, **options)
            else:
                self.me.get(items, "get_many", **options)
        elif items and how == "adopt":
            uid, adopted = self.new_id(), []
            with self.me.call("adopt", [items[0][0]], new=uid):
                adopted = [(uid, self.store.adopt(items[0][1]))]
            self.board.announce("small", self.own(adopted, 2 * self.T))
        elif items and self.chance(0.3):
            self.me.free(items[:2])
        self.pause(0.1)

    def read_async(self):
        if items := self.pick_small():
            options = {"timeout": self.rng.choice([0.0005, 0.005])} if self.chance(0.5) else {}

            async def gather():
                return await plasmid.aio.AsyncStore(self.store).get_many(
                    [ref for _, ref in items], **options
                )

            for view in self.me.get(items, "get_many", lambda: asyncio.run(gather()), **options):
                if not isinstance(view, str):
                    # asyncio leaves the error of a gather, and so its views, in a cycle.
                    view.release()
        self.pause(0.3)

    def push(self):
        """Pushes objects that nobody else knows of, and watches them arrive, asking for the last
        first.
        """
        local, to = self.chance(0.8), self.some_hosts(1)[0]
        sizes = self.small_sizes(10)[:10]
        homes = [
            self.host if local else self.rng.choice([h for h in self.hosts if h != to])
            for _ in sizes
        ]
        if to != self.host and (items := self.make("scatter", sizes, 1e9, homes, sturdy=True)):
            done, label = threading.Event(), self.new_id()

            def watch():
                for delay in itertools.chain([0.001] * 3, itertools.repeat(0.1)):
                    if not done.wait(delay):
                        self.look(to, items[::-1], push=label)
                        continue
                    return self.look(to, items[::-1], push=label)

            watcher = threading.Thread(target=watch, daemon=True)
            watcher.start()
            self.push_and_wait(items, to, label=label, local=local)
            done.set()
            watcher.join()
            self.own(items, 0)
        self.pause(0.25)

    def push_and_wait(self, items, to, **facts):
        with self.me.call("push", [uid for uid, _ in items], to=to, **facts):
            refs, half = [ref for _, ref in items], len(items) // 2
            pushes = [
                self.store.push(part, node_name(to)) for part in (refs[:half], refs[half:]) if part
            ]
            for push in pushes:
                push.wait()

    def hold(self):
        """Holds a view through whatever happens next, often a free of its object."""
        items = self.pick_small()[:1]
        for view in self.me.get(items) if items else []:
            if not isinstance(view, str) and MARK not in bytes(view[:32]):
                with self.me.call("hold", [items[0][0]], crc=zlib.crc32(view)) as result:
                    if self.chance(0.3):
                        self.me.free(items)
                    self.pause(self.T)
                    result["out"] = [zlib.crc32(view)]
        self.pause(0.05)

    def keep(self):
        """Makes objects that last through several storms, and that few read, so that few copies
        exist.
        """
        copies = self.rng.choice([1, 2, 2, 3])
        items = self.make_any(30 * self.T, most=3, copies=copies, detached=self.chance(0.4))[:3]
        for item in items:
            self.me.locations(item)
            self.board.announce("lasting", [item])
        self.pause(1.5)

    def audit(self):
        if recent := self.board.all("lasting")[-400:]:
            items = parsed(self.rng.choice(recent))
            named = self.me.locations(items[0])
            for host in named:
                self.look(host, items, named=True)
            if self.chance(0.1):
                self.me.get(items, **self.checked(0.5))
        self.pause(0.08)

    def tidy(self, everything=False):
        for key, (when, items) in list(self.mine.items()):
            if (everything or when < now()) and self.me.free(items):
                self.mine.pop(key, None)
        self.stopping.wait(0.1)

    def bulk(self):
        """Scatters a thousand small arguments, pushes some of them ahead, and gathers several
        thousand.
        """
        sizes, copies = (
            [self.rng.randrange(100, 2000) for _ in range(1000)],
            self.rng.choice([1, 1, 2]),
        )
        homes = self.rng.choices(self.some_hosts(3), k=len(sizes))
        items = self.make(
            "scatter", sizes, 4 * self.T, homes, copies=copies, detached=self.chance(0.2)
        )
        self.board.announce("bulk", items)
        for _ in range(3):
            self.pause(0.7)
            if len(items) == len(homes):
                source = self.rng.choice(homes)
                self.push_and_wait(
                    [item for item, home in zip(items, homes, strict=False) if home == source],
                    self.rng.choice(self.hosts),
                )
        items = parsed(itertools.chain(*self.board.all("bulk")[-4:]))
        self.me.stream(items) if self.chance(0.5) else self.me.get(items, "get_many")
        self.pause(4)

    def hoard(self):
        """Makes about half a store's worth, and streams more than fits."""
        sizes = [self.rng.randrange(200_000, 900_000) for _ in range(8)]
        homes = self.some_hosts(1) * len(sizes) if self.chance(0.5) else None
        self.board.announce(
            "hoard", self.make(self.rng.choice(["scatter", "scatter"]), sizes, 2 * self.T, homes)
        )
        if self.chance(0.15):
            self.me.stream(parsed(itertools.chain(*self.board.all("hoard")[-7:])))
        self.pause(4)

    # Traffic of datasets.

    def put_dataset(self, label, copies) -> str | None:
        root = self.scratch / label
        (root / "sub").mkdir(parents=True)
        for number, size in enumerate(self.small_sizes(5)[:30] + [400_000] * self.chance(0.2)):
            path = root / self.rng.choice(["", "sub"]) / f"file{number}"
            path.write_bytes(self.content(label, size, False))
            path.chmod(self.rng.choice([0o644, 0o755]))
        with self.me.call("dataset_put", [label], copies=copies, crc=tree_crc(root)) as result:
            name = plasmid.datasets.put(self.store, root, copies=copies, label=label)
        shutil.rmtree(root)
        return None if "error" in result else name

    def put_datasets(self):
        label = self.new_id()
        if name := self.put_dataset(label, self.rng.choice([1, 2, 2, 3])):
            lasting = self.chance(20 / (20 + len(self.board.all("lasting_dataset"))) ** 1.3)
            place = len(self.board.all("dataset"))
            self.board.announce("lasting_dataset" if lasting else "dataset", [(label, name)])
            for ((label, name),) in self.board.all("dataset")[
                max(0, place - 31) : max(0, place - 29)
            ]:
                self.me.free_dataset(label, name)  # Most are freed twice, from two nodes.
        self.pause(1.5)

    def checked(self, chance) -> dict:
        """Some reads ask for the check, a few opt out of it, and the rest get it by default."""
        if self.chance(chance):
            return {"verify": True}
        return {"verify": False} if self.chance(0.15) else {}

    def open_datasets(self):
        lasting = self.board.all("lasting_dataset")
        entry = (
            self.rng.choice(lasting)
            if lasting and self.chance(0.04)
            else self.board.pick("dataset", self.rng, 200)
        )
        for label, name in entry:
            self.use(label, *self.me.open("dataset_open", name, label))
        self.pause(0.3)

    def open_path(self):
        self.use("path", *self.me.open("path_open", self.scratch / "master"))
        self.pause(0.3)

    def use(self, label, dataset, crc):
        if dataset:
            with dataset:
                if self.chance(0.1):
                    with self.me.call("hold", [label], crc=crc) as result:
                        self.pause(self.T)
                        result["out"] = [dataset_crc(dataset)]

    def list_datasets(self):
        self.me.ls()
        self.pause(1.5)

    # Traffic that fills slow links.

    def broadcast(self):
        """One host after another makes an object or a list for all to read, which keeps the links
        half busy.
        """
        size = self.run["broadcast_bytes"]
        period = 2 * size * 8 / (self.run["mbit"] * 1e6)
        self.stopping.wait(period - now() % period)
        if round(now() / period) % len(self.hosts) == self.host and not self.stopping.is_set():
            count = self.rng.choice([1, 1, 1, 4, 50])
            homes = [
                self.rng.choice([self.host, *self.some_hosts(1)])
                if self.run["mbit"] > 10
                else self.host
            ] * count
            copies = self.rng.choice([1, 1, 2]) if self.run["mbit"] > 10 else 1
            self.board.announce(
                "large",
                self.make(
                    "scatter",
                    [size // count] * count,
                    4 * self.T + 4 * period,
                    homes,
                    copies=copies,
                ),
            )

    def follow(self):
        with self.board.lock:
            place, self.followed = self.followed, max(self.followed, len(self.board.kinds["large"]))
        if place < self.followed:
            self.me.get(parsed(self.board.kinds["large"][-1]), "get_many", **self.checked(0.2))
        self.board.all("large")
        self.stopping.wait(0.02)

    def starve(self):
        """On the second host, eight threads read small objects nonstop, beside one bulk get."""
        if self.host == 0:
            size = self.run["lone_bytes"]
            self.board.announce(
                "lone",
                self.make("put_many", [size] * int(500_000 * (self.run["seconds"] + 20) / size), 0),
            )
            self.board.announce("bulk", self.make("put_many", [500_000] * 100, 0))
            self.stopping.wait()
        elif self.board.all("bulk"):
            lone, bulk = (iter(parsed(self.board.all(kind)[0])) for kind in ("lone", "bulk"))

            def read_each(items):
                while not self.stopping.is_set() and (item := next(items, None)):
                    self.me.get([item])

            self.together(
                [lambda: read_each(lone)] * 8 + [lambda: (time.sleep(1), read_each(bulk))]
            )
            self.stopping.wait()

    def backlog(self):
        """The first host pushes the same number of bytes to every other, in objects of different
        sizes.
        """
        if self.host != 0:
            return self.stopping.wait()
        sizes = [
            self.rng.choice([4_000, 30_000, 200_000, 1_000_000, 4_000_000]) for _ in self.hosts
        ]
        lists = {
            to: self.make("put_many", [sizes[to]] * (20_000_000 // sizes[to]), 0)
            for to in self.hosts[1:]
        }
        group = self.new_id()
        self.together(
            [lambda to=to: self.push_and_wait(lists[to], to, group=group) for to in lists]
        )
        self.tidy()

    @staticmethod
    def together(functions):
        threads = [threading.Thread(target=function, daemon=True) for function in functions]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
