"""The kinds of traffic behind bugs that ordinary traffic missed: full stores, long drains, huge
calls and forks.
"""

import itertools
import os
import time
import zlib

from board import parsed
from calls import Caller
from traffic import Traffic

LARGE = 4_000_000


class TrafficAtLimits(Traffic):
    def archive(self):
        """Makes enough that a drain takes a while. Nobody reads it until the end, so no cached
        copy can hide a loss.
        """
        if self.host < self.run["spared"]:
            sizes, copies = [self.rng.randrange(100, 20_000) for _ in range(60)], [1, 1, 2, 3]
            homes = self.rng.choices(self.hosts, k=len(sizes))
            items = self.make(
                "scatter",
                sizes,
                1e9,
                homes,
                copies=self.rng.choice(copies),
                detached=self.chance(0.3),
            )
            self.board.announce("archive", items)
        self.pause(1)

    def archive_dataset(self):
        label = self.new_id()
        if name := self.put_dataset(label, self.rng.choice([1, 1, 2])):
            self.board.announce("archived_dataset", [(label, name)])
        self.pause(2)

    def cramp(self):
        """The spared hosts fill their stores for some timeouts at a time. The others push them
        each other's objects, one at a time.
        """
        full, others = self.hosts[: self.run["spared"]], self.hosts[self.run["spared"] :]
        if self.host in full:
            items = self.make("put_many", [LARGE] * (self.run["store"] // LARGE), 1e9)
            self.stopping.wait(3.5 * self.T)
            self.me.free(items)  # Not left to tidy(), which may stop while pushes still wait.
            return self.stopping.wait(self.T / 2)
        home, pusher = self.rng.sample([host for host in others if host != self.host], 2)
        self.board.announce(f"for {pusher}", self.make("scatter", [LARGE], 6 * self.T, [home]))
        offered = self.board.all(f"for {self.host}")
        if len(offered) > self.followed:
            self.followed = len(offered)
            self.push_and_wait(parsed(offered[-1]), self.rng.choice(full), alone=True)
        return self.stopping.wait(self.T)

    def publish(self):
        """Makes small detached objects, which every node reads until it has to evict them."""
        sizes = [self.rng.randrange(100, 4000) for _ in range(150)]
        op, copies = self.rng.choice(["put_many", "scatter"]), self.rng.choice([1, 1, 2])
        homes = self.rng.choices(self.hosts, k=len(sizes)) if op == "scatter" else None
        life = self.rng.uniform(1, 3) * self.T
        self.board.announce(
            "published", self.make(op, sizes, life, homes, copies=copies, detached=True)
        )
        self.stopping.wait(self.T)

    def subscribe(self):
        """Also reads what was freed, or has ended with its node, while a copy may be cached."""
        if items := parsed(self.board.pick("published", self.rng, 80)):
            if self.chance(0.03):
                self.me.free(items[::2])
            self.me.stream(items) if self.chance(0.3) else self.me.get(items, "get_many")
        self.pause(0.2)

    def mass(self):
        """Leaves a huge scope, or frees the masses of several owners in one call."""
        self.stopping.wait(self.rng.uniform(1, 10) * self.T)
        if self.stopping.is_set():
            return
        if self.chance(0.4):
            self.huge_scope()
        elif len(masses := self.board.all("mass")) > self.followed + 1:
            self.followed = len(masses)
            self.me.free(parsed(itertools.chain(*masses[-3:])))
        else:
            self.board.announce("mass", self.make_mass(detached=self.chance(0.5)))

    def huge_scope(self):
        scope = self.store.scope()
        scope.__enter__()
        items = self.make_mass()
        self.stopping.wait(self.rng.random() * self.T)
        with self.me.call("free", [uid for uid, _ in items], scope=True) as result:
            scope.__exit__(None, None, None)
        if items and "error" not in result:
            self.mine.pop(items[0][0], None)

    def make_mass(self, **options) -> list:
        op, count = self.rng.choice(["put_many", "scatter"]), self.run["mass"]
        homes = self.rng.choices(self.some_hosts(3), k=count) if op == "scatter" else None
        items = self.make(op, [16] * count, 12 * self.T, homes, **options)
        self.board.announce("sample", items[::1000] + items[-30:])
        return items

    def sample_masses(self):
        if items := parsed(self.board.pick("sample", self.rng, 12)):
            self.me.get(items, "get_many")
        self.pause(0.5)

    def fork(self):
        """A child keeps a view while its parent drops it, frees the object, and may be killed."""
        items = self.pick_small()[:1]
        views = self.me.get(items) if items else []
        if views and not isinstance(views[0], str):
            crc, seconds = zlib.crc32(views[0]), self.rng.uniform(0.1, 1.5) * self.T
            if (child := os.fork()) == 0:
                self.be_child(items[0], views[0], crc, seconds)
            views.pop().release()
            self.me.free(items)
            with self.me.call("child", []) as result:
                result["status"] = os.waitpid(child, 0)[1]
        self.pause(0.3)

    def be_child(self, item, view, crc, seconds):
        try:
            me = Caller(self.lines, f"{self.name}/{os.getpid()}", self.host, self.store)
            with me.call("in_child", [item[0]]):
                self.store.get(item[1])
            if self.chance(0.3) and os.fork():
                return  # The grandchild reads, and outlives its parent.
            with me.call("hold", [item[0]], crc=crc) as result:
                time.sleep(seconds)
                result["out"] = [zlib.crc32(view)]
        finally:
            os._exit(0)
