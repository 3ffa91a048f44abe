"""The main job's broadcast on Open MPI, over TCP. `python -m` runs this module as one rank."""

import importlib.util
import json
import os
import re
import secrets
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from plasmid import launch
from plasmid_bench import wire
from plasmid_bench.cluster import require_room
from plasmid_bench.job import one_run
from plasmid_bench.job.workload import DRIVER, Workload
from plasmid_bench.network import Network
from plasmid_bench.noise import WORD, Noise
from plasmid_bench.report import BenchError, progress
from plasmid_bench.workers import sleep_until

# Open MPI's numbers for coll_tuned_bcast_algorithm.
ALGORITHMS = {"default": 0, "pipeline": 3, "split-tree": 4, "scatter-ring": 9}

_RANK_BYTES = 80 << 20  # An idle rank and its daemon.
_NOTICE_SECONDS = 1
_SETTINGS = {
    "pml": "ob1",
    "btl": "tcp,self",
    "mpi_yield_when_idle": 1,  # Ranks poll, and here they share cores.
    "rtc": "^hwloc",
    "routed": "direct",
    "plm_rsh_no_tree_spawn": 1,
    "plm_rsh_num_concurrent": 1024,
    "coll_tuned_use_dynamic_rules": 1,
}


def version() -> str:
    """That of the Open MPI that is installed."""
    if not shutil.which("mpirun") or not importlib.util.find_spec("mpi4py"):
        raise BenchError("--against mpi needs openmpi-bin and mpi4py: `make needs-test` adds them")
    said = subprocess.run(["mpirun", "--version"], capture_output=True, text=True, check=False)
    if not (found := re.search(r"Open MPI\) (\S+)", said.stdout)):
        raise BenchError("this machine's `mpirun` is not Open MPI's")
    return found[1]


def measure(network: Network, workload: Workload, algorithm: str, segment: int) -> one_run.Figures:
    """Broadcasts the index once. Ranks follow the addresses, as a scheduler's allocation would."""
    profile = workload.profile
    hosts = [DRIVER, *network.in_address_order(profile.tasks)]
    require_room(len(hosts) * (profile.index_bytes + _RANK_BYTES))
    progress(f"  starting {len(hosts):,} ranks")
    settings = _SETTINGS | {
        "coll_tuned_bcast_algorithm": ALGORITHMS[algorithm],
        "coll_tuned_bcast_algorithm_segmentsize": segment,
    }
    meter = wire.Meter(network, workload.demands(), profile.nodes)
    with launch.scratch_directory() as directory, network.inside(DRIVER):
        settings["plm_rsh_agent"] = _write_agent(directory, network, hosts)
        command = ["setpriv", "--pdeathsig=TERM", "mpirun", "--allow-run-as-root"]
        command += ["--leave-session-attached", "--bind-to", "none", "-x", "OMP_NUM_THREADS=1"]
        command += ["--host", ",".join(map(network.address, hosts))]
        command += [
            word for name, value in settings.items() for word in ("--mca", name, str(value))
        ]
        command += [sys.executable, "-m", __name__, str(profile.index_bytes)]
        done = subprocess.run(
            command,
            env=os.environ | {"TMPDIR": str(directory)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
    if done.returncode != 0:
        raise BenchError(f"mpirun failed: {done.stderr.strip()[-2000:]}")
    waits = dict(zip(hosts, json.loads(done.stdout), strict=True))
    figures = one_run.wait_figures(
        workload, np.repeat([waits[n] for n in profile.healthy_tasks], profile.workers)
    )
    progress(f"  {one_run.headline(figures)}")
    return figures | meter.figures()


def _write_agent(directory: Path, network: Network, hosts: list[int]) -> Path:
    """What mpirun runs in place of ssh. Hosts need names of their own, or they share a daemon."""
    cases = "".join(f"{network.address(h)}) net={network.namespace(h)} host={h};;\n" for h in hosts)
    enter = 'exec nsenter --net="$net" unshare --uts sh -c "hostname host$host; $*"'
    agent = directory / "agent"
    agent.write_text(f"#!/bin/sh\ncase $1 in\n{cases}esac\nshift\n{enter}\n")
    agent.chmod(0o700)
    return agent


def _be_one_rank(size: int) -> None:
    from mpi4py import MPI  # Importing it initializes MPI.

    world = MPI.COMM_WORLD
    # mpirun takes each host for a machine of its own, and would bind every rank to the first core.
    if world.size <= len(cores := sorted(os.sched_getaffinity(0))):
        os.sched_setaffinity(0, [cores[world.rank]])
    noise = Noise(np.random.SeedSequence(world.bcast(secrets.randbits(128))))
    words = np.ones(-(-size // WORD), np.uint64)  # A count of bytes would overflow MPI's int.
    if world.rank == 0:
        noise.fill(words.data.cast("B"), 0)
    world.barrier()
    start = world.bcast(time.monotonic() + _NOTICE_SECONDS)
    sleep_until(start)
    world.Bcast(words)
    waits = world.allgather(time.monotonic() - start)
    if not noise.matches(words.data.cast("B"), 0, words.nbytes):
        print(f"rank {world.rank} does not hold what was sent", file=sys.stderr)
        world.Abort(1)
    if world.rank == 0:
        print(json.dumps(waits))


if __name__ == "__main__":
    _be_one_rank(int(sys.argv[1]))
