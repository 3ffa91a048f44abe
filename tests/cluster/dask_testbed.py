"""A real Dask cluster on a real Plasmid cluster, with each worker a `dask worker` process."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import distributed

import plasmid
from support import wait_until

WORKER = "plasmid.dask.Worker"
LOOPBACK = {"host": "127.0.0.1", "protocol": "tcp", "dashboard_address": "127.0.0.1:0"}


class DaskTestbed:
    """Worker i is named "wi", and runs on node homes[i]; a home of None is a plain Dask worker."""

    def __init__(
        self,
        cluster: plasmid.LocalCluster,
        homes: Sequence[int | None],
        cleanup: contextlib.ExitStack,
        directory: Path,
    ) -> None:
        self.nodes = cluster.nodes
        self.stores = [cluster.connect(index) for index in range(len(cluster.nodes))]
        scheduler = distributed.LocalCluster(
            n_workers=0, scheduler_kwargs={"dashboard": False}, **LOOPBACK
        )
        self.client = cleanup.enter_context(distributed.Client(cleanup.enter_context(scheduler)))
        self.client.amm.stop()  # Replicas stay until a test says otherwise.
        self.workers = []
        for index, home in enumerate(homes):
            self.workers.append(cleanup.enter_context(self._start(f"w{index}", home, directory)))
            cleanup.callback(self.workers[-1].kill)
        # A worker is listed a moment before it is given tasks, and `on` would then use another.
        taking_tasks = scheduler.scheduler.running
        wait_until(lambda: self._all_running() and len(taking_tasks) == len(homes), "all join")

    @property
    def addresses(self) -> dict[str, str]:
        workers = self.client.scheduler_info(n_workers=-1)["workers"]
        return {worker["name"]: address for address, worker in workers.items()}

    def holders(self, future: distributed.Future) -> set[str]:
        held = self.client.who_has(future).get(future.key, ())
        return {name for name, address in self.addresses.items() if address in held}

    def on(self, worker: str, function, *arguments) -> distributed.Future:
        """Runs a task on that worker. If it must run again, it may do so on any."""
        future = self.client.submit(
            function, *arguments, workers=[worker], allow_other_workers=True, pure=False
        )
        if error := future.exception():
            raise error
        return future

    def ask_for(self, worker: str, *futures: distributed.Future) -> None:
        """Has a worker put its results in the store, as for a reader that never takes them."""

        async def ask(dask_worker) -> int:
            return len(await dask_worker.handlers["plasmid_offer"](keys=keys))

        keys, address = [future.key for future in futures], self.addresses[worker]
        assert self.client.run(ask, workers=[address]) == {address: len(keys)}

    def bytes_moved_by_dask(self) -> int:
        """Of results, from worker to worker. Each of them lists whom it has served."""

        def served(dask_worker) -> int:
            return sum(sent["total"] for sent in dask_worker.transfer_outgoing_log if sent["who"])

        return sum(self.client.run(served).values())

    def used_bytes(self, kind: str = "used") -> list[int]:
        return [store.stats()[f"store_{kind}_bytes"] for store in self.stores]

    def count(self, state: str) -> int:
        """The tasks that are in this state on any worker."""

        def count_here(dask_worker) -> int:
            return sum(task.state == state for task in dask_worker.state.tasks.values())

        return sum(self.client.run(count_here).values())

    def _all_running(self) -> bool:
        assert all(worker.poll() is None for worker in self.workers), "a worker has ended"
        return True

    def _start(self, name: str, home: int | None, directory: Path) -> subprocess.Popen:
        command = [Path(sys.executable).with_name("dask"), "worker", self.client.scheduler.address]
        command += ["--no-nanny", "--no-dashboard", "--nthreads=2", f"--name={name}"]
        command += [f"--{key.replace('_', '-')}={value}" for key, value in LOOPBACK.items()]
        environment = os.environ | {
            "PYTHONPATH": f"{Path(__file__).parent}:{Path(__file__).parent}/runtimes",
            "OPENBLAS_NUM_THREADS": "1",
            "DASK_TEMPORARY_DIRECTORY": str(directory),
            "DASK_DISTRIBUTED__WORKER__VALIDATE": "True",
        }
        if home is not None:
            command.append(f"--worker-class={WORKER}")
            environment["PLASMID_SOCKET"] = str(self.nodes[home].socket)
        return subprocess.Popen(command, env=environment)
