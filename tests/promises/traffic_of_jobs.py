"""Traffic that makes, fills, lists and ends jobs, and that asks who the members are."""

import itertools

from board import parsed, unpickled
from profiles import host_of
from traffic_at_limits import TrafficAtLimits


class TrafficOfJobs(TrafficAtLimits):
    def run_job(self):
        """Makes a job, and ends it after a while, unless another worker has or this one dies."""
        label, options = self.new_id(), {"detached": self.chance(0.3)}
        if job := self.me.job(label, self.rng.choice([1, 2, 2, 3]), **options):
            self.board.announce_job("job", label, job)
            if not self.stopping.wait(self.rng.uniform(0.5, 8) * self.T):
                self.me.end_job(label, job)
        self.pause(2 * self.T)

    def pick_job(self, kind="job") -> list:
        """Mostly a living one."""
        recent = self.board.all(kind)[-20 if self.chance(0.2) else -6 :]
        return unpickled(self.rng.choice(recent)) if recent else []

    def produce_in_job(self):
        for label, job in self.pick_job():
            life = self.rng.choice([1e9, self.rng.uniform(0.2, 3) * self.T])
            if self.chance(0.01):
                self.me.end_job(label, job)
            elif self.chance(0.05):
                size = int(260_000 * 16 ** self.rng.random())
                self.board.announce("large", self.make("put", [size], life, job=job))
            elif self.chance(0.1):
                timeout = self.rng.choice([0.001, 0.01, 0.3])
                items = self.make("scatter", self.small_sizes(), life, job=job, timeout=timeout)
                self.board.announce("small", items)
            elif items := self.make_any(life, job=job):
                self.me.locations(self.rng.choice(items))
                self.board.announce("small", items)
        self.pause(0.25)

    def keep_in_job(self):
        """Into the driver's jobs, which last to the end. Nobody reads the archive before then, so
        no cached copy can hide a loss.
        """
        for _, job in self.pick_job("lasting_job"):
            for item in self.make_any(1e9, most=3, job=job)[:3]:
                self.board.announce("lasting", [item])
            sizes = [self.rng.randrange(100, 20_000) for _ in range(20)]
            op = self.rng.choice(["put_many", "scatter"])
            self.board.announce("archive", self.make(op, sizes, 1e9, job=job))
        self.pause(1.5)

    def scatter_arguments(self):
        """The main job in small: scatters with two copies, and gathers. Half are read only at the
        end, so that no cached copy hides a loss.
        """
        for label, job in unpickled(itertools.chain(*self.board.all("lasting_job"))):
            if label == "lasting2":
                sizes = [int(100 * 200 ** self.rng.random() ** 3) for _ in range(100)]
                kind, life = self.rng.choice([("archive", 1e9), ("arguments", 4 * self.T)])
                self.board.announce(kind, self.make("scatter", sizes, life, job=job))
        if items := parsed(itertools.chain(*self.board.all("arguments")[-10:])):
            self.me.get(self.rng.sample(items, len(items) // 5), "get_many")
        self.pause(0.7)

    def read_only(self):
        """As read(), but makes no object of this worker's own."""
        self.read(self.rng.choice(["get", "get", "get_many", "stream", "large", "free"]))

    def list_jobs(self):
        self.me.jobs()
        for label, job in self.pick_job("lasting_job" if self.chance(0.1) else "job"):
            self.me.refs(label, job, accept=self.chance(0.2))
        self.pause(1.5)

    def watch_members(self):
        """Also looks for copies that a removal should have reclaimed."""
        with self.me.call("nodes") as result:
            result["members"] = [host_of(name) for name in self.store.nodes()]
        for item in parsed(self.board.pick("small", self.rng, 1000))[:3]:
            self.me.contains([item], leftover=True)
        self.pause(0.1)
