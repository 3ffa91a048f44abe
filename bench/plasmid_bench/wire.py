"""What a workload asks of the links, and what the switches say that it took."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from plasmid_bench.network import Loopback, Network
from plasmid_bench.racks import Racks


class Demand(NamedTuple):
    """Object i has size[i] bytes, is on node source[i], and must reach every node in readers[i].

    The store also makes `further_copies` of each, on nodes that it chooses.
    """

    size: np.ndarray
    source: np.ndarray
    readers: np.ndarray  # Two dimensions. It has one row if all objects have the same readers.
    further_copies: int = 0


def least_traffic(demands: Sequence[Demand], place: np.ndarray) -> np.ndarray:
    """The bytes that must leave and enter each place, as two rows. Node i is in place[i].

    A place is a node or a rack. Anyone may relay an object, so it need leave its source's place
    only once, and enter each other place only once. Further copies are spread evenly over the
    nodes, and spare the reads that find one in their own place.
    """
    count = int(place.max()) + 1
    least = np.zeros((2, count))
    nodes = np.bincount(place)
    for size, source, readers, further_copies in demands:
        finds_one = np.minimum(1, further_copies * nodes / np.maximum(len(place) - nodes, 1))
        least[1] += further_copies * size.sum() * nodes / len(place)
        origin, leaves = place[source], np.zeros(len(size), bool)
        places = place[readers] if len(readers) != 1 else np.unique(place[readers])[None]
        for column in np.broadcast_to(places, (len(size), places.shape[1])).T:
            least[1] += np.bincount(column, size * (column != origin), count) * (1 - finds_one)
            leaves |= column != origin
        least[0] += np.bincount(origin, size * leaves, count)
    return least


def limit(demands: Sequence[Demand], nodes: int, rate: float, racks: Racks | None) -> float:
    """The wire limit: the seconds that the busiest link or uplink needs at its full rate."""
    seconds = least_traffic(demands, np.arange(nodes)).max() * 8 / rate
    if racks:
        uplinks = least_traffic(demands, racks.of(np.arange(nodes)))
        seconds = max(seconds, uplinks.max() * 8 / racks.uplink_rate)
    return float(seconds)


class Meter:
    """Counts what crosses the links from now on. Loopback has no counters, and so no figures."""

    def __init__(self, network: Network | Loopback, demands: Sequence[Demand], nodes: int) -> None:
        self._network = network if isinstance(network, Network) else None
        self._nodes = nodes
        self._needed = least_traffic(demands, np.arange(nodes))[1].sum()
        if racks := network.racks:
            self._uplinks_needed = least_traffic(demands, racks.of(np.arange(nodes)))[1].sum()
            self._uplinks_before = np.array(network.uplink_traffic())
        self._before = self._received() if self._network else 0

    def share_moved(self) -> float:
        """The bytes that nodes have received, headers included, over those that they need."""
        return float((self._received() - self._before).sum() / self._needed)

    def figures(self) -> dict[str, object]:
        """The traffic so far. Percentages are of the least that the workload needs."""
        if not self._network:
            return {"moved_percent": None}
        figures = {
            "moved_percent": 100 * self.share_moved(),
            "node_received_bytes": (self._received() - self._before).tolist(),
        }
        if self._network.racks:
            sent, received = (np.array(self._network.uplink_traffic()) - self._uplinks_before).T
            figures |= {
                "uplink_sent_bytes": sent.tolist(),
                "uplink_received_bytes": received.tolist(),
                "busiest_uplink_mb": float(max(sent.max(), received.max()) / 1e6),
                "uplinks_percent": float(100 * received.sum() / self._uplinks_needed),
            }
        return figures

    def _received(self) -> np.ndarray:
        return np.array([link.received for link in self._network.traffic()[: self._nodes]])
