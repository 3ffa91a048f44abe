"""The catalog is killed, paused or cut off, its disk fills, or it comes back with the wrong
directory.
"""

import contextlib
import shutil
import time

from faults_of_members import FaultsOfMembers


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
        pairs = self._pairs(rng, [self.cluster.catalog.number], rng.sample(self.numbers, count))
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
        time.sleep(2 * self.T)  # Every node sees something that the backup lacks.
        self._during(self._length(rng), swap, restore, kind="catalog_down")
        shutil.rmtree(wrong)
        catalog.lock.release()
