"""Racks with oversubscribed uplinks: their options, their addresses and their figures."""

import random
from argparse import Namespace
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from plasmid_bench import options as parse
from plasmid_bench.report import BenchError, describe_rate

_SUBNET = 250  # The addresses that the test network uses of each /24.


@dataclass(frozen=True)
class Racks:
    """Host i stands in rack i % count, so that every rack has its share of each role."""

    count: int
    uplink_rate: float  # Bits a second, each way.
    addresses: str = "subnets"
    labelled: bool = False

    def of(self, host: int | np.ndarray) -> int | np.ndarray:
        """The host's rack."""
        return host % self.count

    def victims(self, hosts: int) -> range:
        """The hosts of the rack that a fault hits, which is not host 0's."""
        return range(self.count // 2, hosts, self.count)

    def address_numbers(self, hosts: int) -> list[int]:
        """For each host, the place of its address in the network's range."""
        in_a_rack = -(-hosts // self.count)
        stride = (
            in_a_rack if self.addresses == "consecutive" else -(-in_a_rack // _SUBNET) * _SUBNET
        )
        numbers = [self.of(host) * stride + host // self.count for host in range(hosts)]
        if self.addresses == "shuffled":
            random.Random(0).shuffle(numbers)
        return numbers

    def describe(self) -> str:
        """For a table's title."""
        return (
            f"{self.count} {'labelled' if self.labelled else 'unlabelled'} racks with uplinks of"
            f" {describe_rate(self.uplink_rate)} (addresses: {self.addresses})"
        )


def add_options(add: Callable[..., object]) -> None:
    """Declares the options that from_options() reads."""
    add("--racks", type=parse.at_least(2), help="stand the nodes in this many; default: one switch")
    add("--oversubscription", type=parse.factor, default=4.0, help="of the uplinks; default: 4")
    # Gives the nodes --rack, which gained at most 0.12 of the wire limit where addresses follow the
    # racks. Off as it is on a node. Turn it on to model a labelled cluster. See journal/rings.md.
    add("--labels", action="store_true", help="tell each node its rack")
    add(
        "--addresses",
        choices=["subnets", "consecutive", "shuffled"],
        default="subnets",
        help="a /24 for each rack (default), one unbroken range in rack order, or no order at all",
    )


def from_options(options: Namespace, nodes: int, rate: float) -> Racks | None:
    """The racks for this many nodes with links of this rate, if any were asked for."""
    if not options.racks:
        if options.labels or options.addresses != "subnets":
            raise BenchError("--labels and --addresses need --racks")
        return None
    if not rate:
        raise BenchError("--racks needs capped links: give --rate a value")
    if options.racks > (most := min(nodes, _SUBNET)):
        raise BenchError(f"--racks can be {most} at most")
    uplink_rate = rate * nodes / options.racks / options.oversubscription
    return Racks(options.racks, uplink_rate, options.addresses, options.labels)
