"""One fault in the middle of a timed run. A fault's name is HARM-TARGET, such as `cut-relay`."""

import signal
from collections.abc import Iterable

from plasmid_bench.cluster import Cluster
from plasmid_bench.network import Network

_SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}


def faults(*targets: str) -> list[str]:
    """Every harm for each of the targets. A cut drops packets silently, in both directions."""
    return [f"{harm}-{target}" for target in targets for harm in (*_SIGNALS, "cut")]


def inflict(fault: str, victims: Iterable[int], network: Network, cluster: Cluster) -> None:
    """Harms the nodes for good. The nodes of a rack that is cut off still reach each other."""
    harm = fault.partition("-")[0]
    if fault == "cut-rack":
        network.cut_rack(network.racks.of(min(victims)))
        return
    for node in victims:
        if harm == "cut":
            network.cut(node)
        else:
            cluster.nodes[node].process.send_signal(_SIGNALS[harm])
