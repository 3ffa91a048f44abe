"""What a cluster needs from this machine: the native program, free ports and memory."""

import contextlib
import os
import random
import shutil
import socket
import sysconfig
from pathlib import Path

from plasmid._native import free_memory
from plasmid.errors import ClusterError

HOST = "127.0.0.1"
MIB = 1 << 20
DEFAULT_INFLIGHT_BYTES = 64 * MIB
_FIRST_PORT = 10_000
_USUAL_FIRST_EPHEMERAL_PORT = 32_768
_PORTS_IN_A_BLOCK = 50


def native_binary() -> str:
    """The `plasmid` program that was installed with this package, or else $PLASMID_BINARY's."""
    installed = Path(sysconfig.get_path("scripts"), "plasmid")
    wanted = os.environ.get("PLASMID_BINARY") or (installed if installed.exists() else "plasmid")
    if found := shutil.which(wanted):
        return os.path.abspath(found)
    raise ClusterError(f"cannot find the program {wanted}: run `make`, or set PLASMID_BINARY")


def sizes_that_fit(nodes: int, largest_store: int) -> dict[str, int]:
    """Options with which the stores of `nodes` nodes take up to a quarter of the free memory.

    That is what the machine, this process's cgroups and /dev/shm all have left.
    """
    share = min(free_memory(), shutil.disk_usage("/dev/shm").free) // 4 // nodes
    store = max(MIB, min(largest_store, share // MIB * MIB))
    return {"store": store, "inflight": min(store, DEFAULT_INFLIGHT_BYTES)}


def claim_ports(
    count: int, claims: contextlib.ExitStack, host: str = HOST, inheritable: bool = False
) -> list[int]:
    """Finds free ports, which no other cluster takes until `claims` is closed.

    They lie below the ephemeral range, or an outgoing connection could take one before its node
    listens, or while it restarts. A claim is a name in the abstract socket namespace, which every
    user sees and which the kernel gives back when its holder dies.
    """
    ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    end = ephemeral if ephemeral >= _FIRST_PORT + 2 * count else _USUAL_FIRST_EPHEMERAL_PORT
    blocks = list(range(_FIRST_PORT, end - _PORTS_IN_A_BLOCK, _PORTS_IN_A_BLOCK))
    start = random.SystemRandom().randrange(len(blocks))
    ports: list[int] = []
    for block in blocks[start:] + blocks[:start]:
        claim = socket.socket(socket.AF_UNIX)
        if not _binds(claim, f"\0plasmid-ports-{block}"):
            claim.close()
            continue
        claims.enter_context(claim).set_inheritable(inheritable)
        ports += (port for port in range(block, block + _PORTS_IN_A_BLOCK) if _is_free(host, port))
        if len(ports) >= count:
            return ports[:count]
    raise ClusterError(f"only {len(ports)} ports below {end} are free: start fewer nodes")


def _is_free(host: str, port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return _binds(probe, (host, port))


def _binds(candidate: socket.socket, address: str | tuple[str, int]) -> bool:
    try:
        candidate.bind(address)
    except OSError:
        return False
    return True
