"""What every host of a round agrees on beforehand, and each host's schedule of faults."""

import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

WORKERS_PER_HOST = 2
INFLIGHT_BYTES = 2 << 20  # Scarce, so that the budget binds.
QUOTA_BYTES = 16 << 20  # Of a scarce round: about what a worker keeps on its own node.
INDEX_BYTES = (1_000_000, 8_000_000)

CUTS = ("cut", "cut sending", "cut receiving")
DRAINS = ("drain", "failed drain")
_WEIGHTS = {"kill node": 2, "freeze node": 3, "kill worker": 2, "freeze worker": 2}
_CUT_WEIGHTS = dict(zip(CUTS, (2, 1.5, 1.5), strict=True))

# In timeouts: too short for an error, long enough to allow one, long enough to demand one.
_LENGTHS = {(0.05, 0.45): 35, (0.5, 1.2): 15, (1.2, 2.2): 50}
_MEAN_CALM = 2.5
DRAIN_PATIENCE = 2
LONGEST_CALL = 5  # The promises say "eventually"; a test needs a number.

_WALL_CLOCK_AHEAD = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps. Forked processes share it exactly."""
    return time.monotonic() + _WALL_CLOCK_AHEAD


class Fault(NamedTuple):
    kind: str
    at: float
    seconds: float
    slot: int  # Which worker, if the fault is a worker's.


@dataclass(frozen=True)
class Plan:
    """Host i has a node at addresses[i] and `port`. Its workers get mail on the next UDP ports."""

    addresses: list[str]
    port: int
    seed: int
    start: float
    seconds: float
    timeout: float
    cuts: bool
    clock_error: float
    scarce: bool  # Stores are full, spill and have a quota; bits flip; nodes are drained.
    bad_disks: bool = False  # Of a scarce round: spill files are wiped as well.
    catalog: str = ""  # Its address. A record does not need it.

    @property
    def store_bytes(self) -> int:
        """Half of what a node's primaries come to, or so much that nothing is ever evicted."""
        return (24 if self.scarce else 256) << 20

    @property
    def hosts(self) -> range:
        return range(len(self.addresses))

    @property
    def traffic_ends(self) -> float:
        """Faults end a timeout before this, so that what failed is tried again in peace."""
        return self.start + self.seconds + self.timeout

    @property
    def end(self) -> float:
        """When the nodes stop, having had time to let go of everything."""
        return self.traffic_ends + 6 * self.timeout

    def node_name(self, host: int) -> str:
        return f"{self.addresses[host]}:{self.port}"

    def mail_address(self, host: int, slot: int) -> tuple[str, int]:
        return self.addresses[host], self.port + 1 + slot

    def last_node_kill(self, host: int) -> float:
        kills = (fault.at for fault in self.faults(host) if fault.kind == "kill node")
        return max(kills, default=self.start)

    def faults(self, host: int) -> Iterator[Fault]:
        """One after another on each host, and so overlapping freely between hosts."""
        draw = random.Random(f"{self.seed} {host}")
        weights = _WEIGHTS | (_CUT_WEIGHTS if self.cuts else {})
        weights |= {"drain": 4} if self.scarce else {}
        at = self.start
        while True:
            at += draw.expovariate(1 / _MEAN_CALM) * self.timeout
            (kind,) = draw.choices(list(weights), list(weights.values()))
            (lengths,) = draw.choices(list(_LENGTHS), list(_LENGTHS.values()))
            seconds = 0 if kind == "kill worker" else draw.uniform(*lengths) * self.timeout
            takes = seconds + (DRAIN_PATIENCE * self.timeout if kind == "drain" else 0)
            if at + takes > self.start + self.seconds:
                return
            yield Fault(kind, at, seconds, draw.randrange(WORKERS_PER_HOST))
            at += takes
