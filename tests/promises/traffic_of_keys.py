"""Traffic in which many attempts write the same keys and the same shuffles, and often differ."""

import random
import zlib

import plasmid
from calls import now
from profiles import PARTITIONS, PRODUCERS, node_name
from traffic_of_jobs import TrafficOfJobs


def some_bytes(dice: random.Random) -> bytes:
    return dice.randbytes(int(20 * 30_000 ** dice.random() ** 2))


def pieces_of(name: str, producer: int, variant: int) -> list:
    dice = random.Random(f"{name} {producer} {variant}")
    partitions = [*range(PARTITIONS), *dice.choices(range(PARTITIONS), k=dice.randrange(8))]
    return [(partition, some_bytes(dice)) for partition in dice.sample(partitions, len(partitions))]


class TrafficOfKeys(TrafficOfJobs):
    def era(self, least_age=0) -> str:
        """Mostly the present one. Each has new keys and a new shuffle."""
        age = least_age + int(self.rng.expovariate(0.8))
        return f"{int(now() / (3 * self.T)) - age}/"

    def variant(self) -> int:
        return int(self.chance(0.3))

    def put_keys(self):
        for label, job in self.pick_job("keyed_job"):
            era, count = self.era(), self.rng.choice([1, 1, 5])
            names = [f"{era}{number}" for number in self.rng.sample(range(30), count)]
            buffers = [some_bytes(random.Random(f"{name} {self.variant()}")) for name in names]
            homes = [node_name(home) for home in self.some_hosts(count)]
            function, arguments = self.rng.choice(
                [(self.store.put_many, [buffers]), (self.store.scatter, [buffers, homes])]
            )
            crcs = [zlib.crc32(buffer) for buffer in buffers]
            with self.me.call("key_put", job=label, names=names, crcs=crcs) as result:
                try:
                    outcomes = function(*arguments, job=job, keys=names)
                except plasmid.Error as error:
                    outcomes = error.results or [error] * count
                result["end"] = now()
                result["errors"] = [
                    self.me.name(each, result) if isinstance(each, Exception) else None
                    for each in outcomes
                ]
                refs = [e.ref if isinstance(e, plasmid.KeyExists) else e for e in outcomes]
                result["refs"] = [None if isinstance(r, Exception) else hash(r) for r in refs]
        self.pause(0.15)

    def read_keys(self):
        for label, job in self.pick_job("keyed_job"):
            era, found = self.era(), {}
            if self.chance(0.1):
                with self.me.call("key_list", job=label, prefix=era) as result:
                    found = self.store.keys(job, prefix=era)
                    result["table"] = [[name, hash(ref)] for name, ref in found.items()]
            else:
                name = f"{era}{self.rng.randrange(30)}"
                timeout = self.rng.choice([0] * 9 + [self.T / 2])
                with self.me.call("lookup", job=label, name=name, timeout=timeout) as result:
                    found[name] = self.store.lookup(job, name, timeout)
                    result["ref"] = hash(found[name])
            for ref in list(found.values())[:1]:
                self.use_key(label, ref)
        self.pause(0.08)

    def use_key(self, label, ref):
        if self.chance(0.08):
            with self.me.call("key_free", job=label, ref=hash(ref)) as result:
                self.store.free(ref)
                result["freed"] = True
        elif self.chance(0.3):  # Seldom, since cached copies hide losses.
            with self.me.call("key_get", job=label, ref=hash(ref)) as result:
                result["crc"] = zlib.crc32(self.store.get(ref))

    def find_shuffle(self, label, job, name):
        with self.me.call("shuffle", job=label):
            return self.store.shuffle(job, name, producers=PRODUCERS, partitions=PARTITIONS)

    def write_pieces(self, label, shuffle, producer, variant) -> dict:
        facts = {"job": label, "name": shuffle.name, "producer": producer, "variant": variant}
        pieces = pieces_of(shuffle.name, producer, variant)
        with self.me.call("shuffle_write", **facts) as result:
            result["won"] = self.store.write_shuffle(shuffle, producer, iter(pieces))
        return result

    def write_shuffles(self):
        for label, job in self.pick_job("keyed_job"):
            if shuffle := self.find_shuffle(label, job, self.era()):
                self.write_pieces(label, shuffle, self.rng.randrange(PRODUCERS), self.variant())
        self.pause(0.3)

    def read_pieces(self, label, shuffle, **facts) -> list:
        """Gives the producers that are said to be lost."""
        partition, got = self.rng.randrange(PARTITIONS), []
        facts.update(job=label, name=shuffle.name, timeout=1.5 * self.T)
        with self.me.call("shuffle_read", **facts) as result:
            try:
                for producer, view in self.store.read_shuffle(shuffle, partition, facts["timeout"]):
                    got.append((producer, bytes(view)))
            except plasmid.ObjectLost as error:
                result["producers"] = list(error.producers)
                raise
            result.update(end=now(), variants=[])
            for producer in range(PRODUCERS):
                attempts = [
                    [
                        (producer, p)
                        for to, p in pieces_of(shuffle.name, producer, v)
                        if to == partition
                    ]
                    for v in (0, 1)
                ]
                same = [v for v in (0, 1) if got[: len(attempts[v])] == attempts[v]]
                result["variants"] += same or [None]
                del got[: len(attempts[same[0]]) if same else 0]
            result["surplus"] = len(got)
        return result.get("producers", [])

    def read_shuffles(self):
        """Runs lost producers again, in both ways, and reads once more."""
        for label, job in self.pick_job("keyed_job"):
            shuffle = self.find_shuffle(label, job, self.era(least_age=1))
            if shuffle and (lost := self.read_pieces(label, shuffle)):
                for producer in lost:
                    for variant in self.rng.sample((0, 1), 2):
                        self.write_pieces(label, shuffle, producer, variant)
                self.read_pieces(label, shuffle, rerun=lost)
        self.pause(0.5)

    def free_shuffles(self):
        """Frees a shuffle of its own, and tries one that any worker has freed."""
        for label, job in self.pick_job("keyed_job"):
            if shuffle := self.find_shuffle(label, job, f"{self.name} {now()}"):
                self.write_pieces(label, shuffle, 0, 0)
                with self.me.call("shuffle_free", job=label):
                    self.store.free_shuffle(shuffle)
                    self.board.announce_job("freed_shuffle", label, shuffle)
        for label, shuffle in self.pick_job("freed_shuffle"):
            with self.me.call("freed_shuffle", job=label):
                if self.chance(0.5):
                    self.store.write_shuffle(shuffle, 1, pieces_of(shuffle.name, 1, 0))
                else:
                    list(self.store.read_shuffle(shuffle, 0))
        self.pause(2)
