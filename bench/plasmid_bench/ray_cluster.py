"""Ray behind the benchmarks' own interfaces, so that the same code times both stores."""

import contextlib
import os
import tempfile
from collections.abc import Callable, Iterator

from plasmid_bench import machine
from plasmid_bench.report import BenchError, progress

MISSING = "--against ray needs Ray: pip install 'plasmid[ray]'"

_ENVIRONMENT = {
    "RAY_USAGE_STATS_ENABLED": "0",
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",  # On any system, this keeps Ray on loopback.
}


def import_ray():
    """The module, set up to talk to nobody outside this machine."""
    os.environ.update(_ENVIRONMENT)
    try:
        import ray.cluster_utils
    except ImportError:
        raise BenchError(MISSING) from None
    return ray


class RayStore:
    """The calls of a plasmid.Store, as a Ray user would make them."""

    def __init__(self) -> None:
        ray = import_ray()
        self.put = ray.put
        self.get = self.get_many = ray.get

    def put_many(self, buffers: list) -> list:
        """Ray has no such call."""
        return list(map(self.put, buffers))

    def free(self, refs: object) -> None:
        """Ray frees an object when its last ref has gone."""


class _Host:
    def __init__(self, role: Callable) -> None:
        self._role = role(RayStore())

    def run(self, method: str, arguments: tuple) -> object:
        return getattr(self._role, method)(*arguments)


class RayWorker:
    """An actor on one node, with the methods of a workers.Worker."""

    def __init__(self, node: int, role: Callable) -> None:
        self._ray = import_ray()
        place = {"num_cpus": 0, "resources": {f"node{node}": 1}}
        self._actor = self._ray.remote(_Host).options(**place).remote(role)
        self._answer = self._actor.__ray_ready__.remote()

    def tell(self, method: str, *arguments: object) -> None:
        """Starts a method without waiting for its answer."""
        self._answer = self._actor.run.remote(method, arguments)

    def answer(self) -> object:
        """Waits for what the method returns."""
        return self._ray.get(self._answer)

    def ask(self, method: str, *arguments: object) -> object:
        """Runs a method and returns its answer."""
        self.tell(method, *arguments)
        return self.answer()


@contextlib.contextmanager
def ray_cluster(stores: list[int]) -> Iterator[None]:
    """Ray nodes on loopback, for RayWorkers. They end with this process, even by `kill -9`."""
    ray = import_ray()
    progress(f"  starting {len(stores)} nodes of Ray {ray.__version__}")
    with contextlib.ExitStack() as cleanup:
        os.environ["RAY_TMPDIR"] = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="ray"))
        cluster = ray.cluster_utils.Cluster()
        cleanup.callback(cluster.shutdown)
        for node, store in enumerate(stores):
            cluster.add_node(
                node_ip_address="127.0.0.1",
                num_cpus=machine.cores(),
                object_store_memory=store,
                resources={f"node{node}": 1000},
                include_dashboard=False,
            )
        ray.init(
            cluster.address,
            _node_ip_address="127.0.0.1",
            logging_level="error",
            log_to_driver=False,
        )
        cleanup.callback(ray.shutdown)
        yield
