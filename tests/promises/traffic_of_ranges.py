"""Traffic that reads ranges, locates many objects at once, and leaves only small holes."""

import random
import zlib

from board import parsed
from profiles import node_name
from traffic_of_keys import TrafficOfKeys

BLOCK = 60 << 10


class TrafficOfRanges(TrafficOfKeys):
    def slab(self, uid, size) -> bytes:
        """Bytes that any worker can work out, so that it knows what a range should be."""
        dice = random.Random(uid)
        if self.run["flips"] and dice.random() < 0.3:
            return self.content(uid, size, fragile=True)
        return dice.randbytes(size)

    def produce_slab(self):
        uid, homes = self.new_id(), self.some_hosts(1)
        buffers = [self.slab(uid, int(100_000 * 40 ** self.rng.random()))]
        options = {"copies": self.rng.choice([1, 2]), "detached": self.chance(0.4)}

        def scatter():
            return self.store.scatter(buffers, [node_name(homes[0])], **options)

        items = self.me.make("scatter", [uid], buffers, homes, scatter, **options)
        self.board.announce("slab", self.own(items, self.rng.uniform(1, 3) * self.T))
        self.pause(3)

    def read_range(self):
        for uid, ref in parsed(self.board.pick("slab", self.rng, 40)):
            if self.chance(0.15):
                self.me.get([(uid, ref)])
                continue
            start = self.rng.randrange(ref.size)
            start -= start % BLOCK * self.chance(0.2)
            wanted = self.slab(uid, ref.size)[start : start + int(ref.size ** self.rng.random())]
            crc, options = zlib.crc32(wanted), {"offset": start, "length": len(wanted)}

            def get(ref=ref, options=options):
                return [self.store.get(ref, **options)]

            views = self.me.get([(uid, ref)], "get", get, crc=crc, **options)
            if views == [wanted] and not self.run["flips"] and self.chance(0.05):
                with self.me.call("hold", [uid], crc=crc) as result:
                    self.pause(self.T)
                    result["out"] = [zlib.crc32(views[0])]
            del views
        self.pause(0.2)

    def read_ranges(self):
        """Many at once, which may overlap, of a few objects."""
        items, ranges, crcs = [], [], []
        for _ in range(3):
            for uid, ref in parsed(self.board.pick("slab", self.rng, 40)):
                whole = memoryview(self.slab(uid, ref.size))
                for start in self.rng.choices(range(ref.size), k=self.rng.randint(1, 12)):
                    wanted = whole[start : start + int(150_000 ** self.rng.random())]
                    items.append((uid, ref))
                    ranges.append((ref, start, len(wanted)))
                    crcs.append(zlib.crc32(wanted))
        if items:
            self.me.get(
                items, "get_many", lambda: self.store.get_ranges(ranges), offset=0, crcs=crcs
            )
        self.pause(0.3)

    def locate_many(self):
        items = self.pick_small() + parsed(self.board.pick("slab", self.rng, 40))
        for _ in range(10):
            items += parsed(self.board.pick("lasting", self.rng, 400))
        self.me.locations_many(items)
        self.pause(0.5)

    def riddle(self):
        """Pins every fourth of many small objects, so that large ones have to be paged."""
        items = self.make("put_many", [30_000] * 160, self.T, sturdy=True)
        views = self.me.get(items[::4], "get_many") if items else []
        if views:
            self.me.free(items)
            self.pause(2 * self.T)
        del views
        self.pause(0.3)
