"""A cluster that lives as long as a `with` block, for trying Plasmid out and for tests."""

import atexit
import contextlib
import os

from plasmid import launch, machine
from plasmid.errors import InvalidArgument
from plasmid.store import Store

DEFAULT_STORE_BYTES = 256 * machine.MIB


class LocalCluster:
    """Starts a catalog and `nodes` nodes on this machine, and returns once all are ready.

    Keywords are the options of `plasmid node`, with underscores for dashes. Sizes are bytes or text
    and times are seconds or text: `LocalCluster(8, store="1GiB", inflight="16MiB", timeout=2)`.
    A store is 256 MiB by default, or less if the machine or the cgroup is short of memory.

    `cluster.nodes[i]` has a node's `name`, `socket`, `pid` and `log`, and can `kill()`, `freeze()`,
    `thaw()` and `restart()` it. `cluster.catalog` can do the same, and has an `address`.

    Nothing is left behind after close(), or when this process ends, even by `kill -9`.
    """

    def __init__(self, nodes: int = 4, **options: str | float | os.PathLike | None):
        if nodes < 1:
            raise InvalidArgument(f"a cluster needs at least one node, not {nodes}")
        self._pid = os.getpid()
        given = {name: value for name, value in options.items() if value is not None}
        sizes = {} if "store" in given else machine.sizes_that_fit(nodes, DEFAULT_STORE_BYTES)
        given = {**sizes, "exit_with": self._pid, **given}
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in given.items()]

        with contextlib.ExitStack() as cleanup:
            self.directory = cleanup.enter_context(launch.scratch_directory())
            *names, catalog = launch.claim_names(nodes + 1, cleanup)
            self.catalog, self.nodes = launch.plan(self.directory, catalog, names, flags)
            cleanup.callback(launch.stop, [self.catalog])
            cleanup.callback(launch.stop, self.nodes)
            self.catalog.begin()
            for node in self.nodes:
                node.start()
            launch.wait_until_whole(self.nodes)
            self._cleanup = cleanup.pop_all()
        atexit.register(self.close)

    def __repr__(self) -> str:
        running = sum(node.running for node in self.nodes)
        return f"<plasmid.LocalCluster, {running} of {len(self.nodes)} nodes running>"

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def names(self) -> list[str]:
        """Each node's "HOST:PORT", in order."""
        return [node.name for node in self.nodes]

    def connect(self, index: int = 0) -> Store:
        """Connects a new worker to a node. It is closed with the cluster, if not before."""
        return self._cleanup.enter_context(Store(self.nodes[index].socket))

    def close(self) -> None:
        """Stops the cluster and removes its files. In a forked child it does nothing."""
        if os.getpid() == self._pid:
            atexit.unregister(self.close)
            self._cleanup.close()
