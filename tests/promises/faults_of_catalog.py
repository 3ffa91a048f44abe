"""The catalog is killed, paused or cut off, its disk fills, or it comes back with the wrong
directory. With etcd, its machines are lost.
"""

import contextlib
import shutil
import time

from calls import now
from faults_of_members import FaultsOfMembers
from profiles import address


class FaultsOfCatalog(FaultsOfMembers):
    def _on_catalog(self, kind, seconds, begin, end):
        """Does nothing if another fault has the catalog."""
        lock = self.cluster.catalog.lock
        if lock.acquire(blocking=False):
            self._during(seconds, begin, end, kind=kind)
            lock.release()

    def kill_catalog(self, rng):
        catalog, seconds = self.cluster.catalog, 0 if rng.random() < 0.3 else self._length(rng)
        self._on_catalog("catalog_down", seconds, catalog.kill, catalog.start)

    def freeze_catalog(self, rng):
        catalog = self.cluster.catalog
        freeze, thaw = lambda: catalog.process.freeze(), lambda: catalog.process.thaw()
        self._on_catalog("freeze_catalog", self._length(rng), freeze, thaw)

    def cut_catalog(self, rng):
        """From one host, half of them or all. The hosts still reach each other."""
        count = rng.choice([1, len(self.numbers) // 2, len(self.numbers)])
        pairs = self._pairs(rng, self.cluster.catalog_numbers, rng.sample(self.numbers, count))
        self._cut(pairs, self._length(rng))

    def reset_catalog(self, rng):
        """Breaks its connections again and again, so that requests are repeated."""
        self.resets(rng, self.cluster.catalog.number)

    def fill_disk(self, rng):
        catalog = self.cluster.catalog
        ballast = catalog.disk / "ballast"

        def fill():
            with contextlib.suppress(OSError), ballast.open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))

        self._on_catalog("full_disk", self._length(rng), fill, ballast.unlink)

    def wrong_directory(self, rng):
        """For a while the catalog runs on an old backup, or on a new cluster's directory.

        REQUIRES: no node starts meanwhile, since a new node has no way to know better.
        """
        catalog = self.cluster.catalog
        wrong = catalog.disk / "wrong"
        if not catalog.lock.acquire(blocking=False):
            return

        def prepare():
            catalog.kill()
            if rng.random() < 0.3:
                catalog.init(wrong)
            else:
                shutil.copytree(catalog.directory, wrong)

        def swap():
            catalog.kill()
            catalog.start(wrong)

        def restore():
            catalog.kill()
            catalog.start()

        self._during(0, prepare, catalog.start, kind="catalog_down")
        self._await_news()
        self._during(self._length(rng), swap, restore, kind="catalog_down")
        shutil.rmtree(wrong)
        catalog.lock.release()

    def _await_news(self):
        """Until every node has seen something that the backup lacks. Otherwise that would serve,
        and the true directory would be the old one.
        """
        network, name, since = self.cluster.network, address(self.cluster.catalog.number), now()
        while now() < since + 2 * self.T:
            time.sleep(0.02)
            with network.lock:
                cuts = [pair.split(" . ") for kind, pair in +network.users if kind == "cut"]
            since = now() if any(name in pair for pair in cuts) else since

    # With etcd.

    def lose_site(self, rng):
        """One machine, mostly that of the leading catalog."""
        sites = self.cluster.catalogs
        leaders = [site for site in sites if site.leads()]
        self._lose(rng, [rng.choice(leaders if leaders and rng.random() < 0.7 else sites)])

    def lose_majority(self, rng):
        self._lose(rng, rng.sample(self.cluster.catalogs, rng.choice([2, 2, 3])))

    def _lose(self, rng, sites):
        """The fault lasts until etcd has all its members again."""
        if not self.cluster.catalog.lock.acquire(blocking=False):
            return
        ways = [self._way_to_lose(rng, site) for site in sites]
        times = [now()]
        for begin, _ in ways:
            begin()
        time.sleep(self._length(rng))
        for _, end in ways:
            end()
        for site in self.cluster.catalogs:
            site.await_etcd()
        kind, who = "site_lost" if len(sites) == 1 else "no_majority", [s.number for s in sites]
        self.events.write(kind=kind, who=f"{who}", t=[*times * 2, now(), now()])
        time.sleep(self.T / 2)
        self.cluster.catalog.lock.release()

    def _way_to_lose(self, rng, site) -> tuple:
        """Its processes die, are frozen or are cut off, or it loses power."""
        cut, mend = self._cutting(self._pairs(rng, [site.number]))
        others = self._others([site.number])
        darken, light = self._cutting([[site.number, other] for other in others])
        return rng.choice(
            [
                (site.kill_both, site.start_both),
                (site.kill, site.start),
                (
                    lambda: (site.process.freeze(), site.etcd.freeze()),
                    lambda: (site.process.thaw(), site.etcd.thaw()),
                ),
                (cut, mend),
                (lambda: (darken(), site.kill_both()), lambda: (light(), site.start_both())),
            ]
        )
