"""A Dask cluster on a test network: the scheduler and the client on host 0, and a worker a host."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence

import distributed

from plasmid import launch
from plasmid_bench.cluster import Cluster
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import BenchError

_START_SECONDS = 120
_DASK = ["setpriv", "--pdeathsig=KILL", sys.executable, "-m", "dask"]
_ENVIRONMENT = {"DASK_LOGGING__DISTRIBUTED": "critical", "OPENBLAS_NUM_THREADS": "1"}


@contextlib.contextmanager
def start_dask(
    network: Network | Loopback,
    hosts: int,
    store: int | None,
    node_options: Sequence[str],
    memory_limit: int,
    workers: int = 1,
    kind: str = "plasmid.dask.Worker",
) -> Iterator[distributed.Client]:
    """The first worker of host 3 is named "w3". With no `store` size, this is plain Dask.

    With a `memory_limit` of 0, workers neither spill nor pause. `kind` is that of a worker beside
    a node.
    """
    with contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(launch.scratch_directory())
        nodes = store and cleanup.enter_context(Cluster(network, [store] * hosts, node_options))
        contact = os.path.join(directory, "scheduler.json")
        processes = []

        def start(host: int, *command: str, **environment: str) -> None:
            address = network.address(host)
            where = [f"--host={address}", f"--dashboard-address={address}:0", "--no-dashboard"]
            environment |= _ENVIRONMENT | {"DASK_TEMPORARY_DIRECTORY": str(directory)}
            with network.inside(host):
                process = subprocess.Popen(
                    [*_DASK, *command, *where, f"--scheduler-file={contact}"],
                    env=os.environ | environment,
                )
            processes.append(cleanup.enter_context(process))
            cleanup.callback(process.kill)

        start(0, "scheduler", "--port=0")
        for number in range(hosts * workers):
            host = number % hosts
            worker = ["worker", f"--name=w{number}", "--nthreads=1", "--no-nanny"]
            worker.append(f"--memory-limit={memory_limit}")
            if nodes:
                socket = str(nodes.nodes[host].socket)
                start(host, *worker, f"--worker-class={kind}", PLASMID_SOCKET=socket)
            else:
                start(host, *worker)
        _wait_until(lambda: os.path.exists(contact), processes)
        with network.inside(0):  # The client's thread stays there.
            client = distributed.Client(scheduler_file=contact, set_as_default=False)
        cleanup.callback(client.close)
        _wait_until(lambda: len(client.nthreads()) == hosts * workers, processes)
        yield client


def _wait_until(condition, processes: Sequence[subprocess.Popen]) -> None:
    deadline = time.monotonic() + _START_SECONDS
    while not condition():
        if time.monotonic() > deadline or any(one.poll() is not None for one in processes):
            raise BenchError("Dask did not start")
        time.sleep(0.05)
