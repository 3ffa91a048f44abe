"""The faults of each kind of round, from a seed."""

import random
from typing import NamedTuple

from plasmid_bench.job.workload import DRIVER

ROUNDS = ("calm", "brief", "harsh", "headless")

# In timeouts. A brief fault excuses no error, and a long one demands one.
_BRIEF, _LONG, _ANY = (0.05, 0.45), (1.2, 2), (0.05, 2)
_NODES_IN_A_RACK = 0.02  # Of all nodes.
_CUTS = ("cut", "cut", "cut sending", "cut receiving")


class Fault(NamedTuple):
    """A node that is killed is restarted after `seconds`."""

    kind: str
    node: int
    at: float  # Seconds after the job's start.
    seconds: float


def faults(
    name: str, seed: int, *, nodes: int, share: float, timeout: float, wire_limit: float, cuts: bool
) -> list[Fault]:
    """At most one for each node. `wire_limit` is the least time that the job needs."""
    if name == "calm":
        return []
    rng = random.Random(f"{name} {seed}")
    silences = ["pause"] * 4 + [*_CUTS] * cuts
    kinds = silences if name == "brief" else silences + ["kill"] * 4
    # Where nodes fail for long, scatters end a timeout later, and so do the gathers that follow.
    window = wire_limit + (0 if name == "brief" else 2 * timeout)

    def fault(node: int, kinds: list[str], at: float, lengths: tuple[float, float]) -> Fault:
        return Fault(rng.choice(kinds), node, at, timeout * rng.uniform(*lengths))

    others = [node for node in range(nodes) if node != DRIVER]
    lengths = _BRIEF if name == "brief" else _ANY
    plan = {
        node: fault(node, kinds, window * rng.random() ** 2, lengths)
        for node in rng.sample(others, min(len(others), max(1, round(share * nodes))))
    }
    if name == "harsh":
        size = max(2, round(_NODES_IN_A_RACK * nodes))
        first = rng.randrange(len(others) - size + 1)
        outage = fault(first, ["kill"], window * rng.random() / 2, _LONG)
        plan |= {node: outage._replace(node=node) for node in others[first : first + size]}
    middle = wire_limit * rng.uniform(0.2, 0.6)
    if name == "headless":
        plan[DRIVER] = fault(DRIVER, kinds, middle, _LONG)
    else:
        plan[DRIVER] = fault(DRIVER, silences, middle, _BRIEF)
    return sorted(plan.values(), key=lambda fault: fault.at)
