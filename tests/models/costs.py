"""Counts what the two designs for jobs send, and the odds of loss for each placement.

    python tests/models/costs.py

prints the tables of journal/jobs.md. They are counts from the stated sizes, not measurements.
"""

import math
import random
from collections import Counter

NODES, RACKS = 1000, 25
PRODUCERS, TASKS_OF_NODE, ARGUMENTS = 167, 32, 4000
OBJECTS = 107_000_000
MOST_ITEMS = 4096  # In one message.
REPORTED, ASKED, ORDERED = 24, 16, 120  # Bytes for each object. An order is Place, Placed, Report.

FAILURES_A_DAY = 0.1  # Of each node.
DETECTION = 10.0  # Seconds.
COPYING = 64e9 * 8 / 5e9  # Seconds for half of a 128 GB store, over one connection.


def takeover(dead: int, objects_of_owner: int) -> dict[str, float]:
    """Each heir asks every member, and confirms each of the reports. Objects have two copies."""
    living = NODES - dead
    held = 2 * objects_of_owner / NODES
    heirs = Counter(random.Random(0).choices(range(living), k=dead))
    return {
        "messages": dead * living * (1 + 2 * math.ceil(held / MOST_ITEMS)),
        "bytes": dead * living * held * REPORTED,
        "records at the busiest heir": max(heirs.values()) * objects_of_owner,
    }


def repair(dead: int) -> dict[str, float]:
    share = dead / NODES
    short = OBJECTS * 2 * share * (1 - share)
    return {"objects": short, "bytes of orders, with heirs": short * ORDERED}


def reads(moved: float, living: int) -> dict[str, float]:
    """For one node's tasks, if that share of their arguments is no longer where the refs say."""
    sought = TASKS_OF_NODE * ARGUMENTS * moved
    stewards = PRODUCERS * (1 - math.exp(-sought / PRODUCERS))
    return {
        "messages, heirs": 2 * stewards * math.ceil(sought / stewards / MOST_ITEMS),
        "lookups, heirs": sought,
        "messages, fellows": 2 * (living - 1) * math.ceil(sought / MOST_ITEMS),
        "lookups, fellows": sought * (living - 1),
        "bytes, fellows": sought * (living - 1) * ASKED,
    }


def copysets(rings: int, copies: int, draw: random.Random) -> list[tuple[int, ...]]:
    """Neighbours on rings along which the racks take turns. Node n is in rack n % RACKS."""
    sets = []
    for _ in range(rings):
        racks = [list(range(rack, NODES, RACKS)) for rack in draw.sample(range(RACKS), RACKS)]
        for rack in racks:
            draw.shuffle(rack)
        ring = [node for turn in zip(*racks, strict=True) for node in turn]
        sets += [tuple(ring[(at + i) % NODES] for i in range(copies)) for at in range(NODES)]
    return sets


def odds_of_any_loss(rings: int | None, copies: int, dead: int, trials: int) -> float:
    """When that many random nodes die at once. Without `rings`, any set of racks holds objects."""
    draw = random.Random(0)
    sets_of: dict[int, list[tuple[int, ...]]] = {}
    for members in copysets(rings or 0, copies, draw):
        sets_of.setdefault(members[0], []).append(members)
    losses = 0
    for _ in range(trials):
        lost = set(draw.sample(range(NODES), dead))
        if rings is None:
            losses += len({node % RACKS for node in lost}) >= copies
        else:
            losses += any(lost.issuperset(each) for node in lost for each in sets_of[node])
    return losses / trials


def days_between_losses(partners: int) -> float:
    """With two copies and independent failures: a partner dies before its part is repaired."""
    exposed = DETECTION + COPYING / partners / 2
    return 1 / (NODES * FAILURES_A_DAY * partners * FAILURES_A_DAY * exposed / 86_400)


def main() -> None:
    def show(title: str, counts: dict[str, float]) -> None:
        print(f"{title}:", "; ".join(f"{name} {count:,.0f}" for name, count in counts.items()))

    show("takeover of a million", takeover(1, 1_000_000))
    show("takeovers in a wave", takeover(100, OBJECTS // NODES))
    show("repairs in a wave", repair(100))
    show("reads after a wave with notice", reads(0.1, 900))
    show("reads after a rolling restart", reads(1, NODES))
    for rings in (1, 2, 4, 8, 16, None):
        partners = 2 * rings if rings else NODES - NODES // RACKS
        odds = [
            f"{odds_of_any_loss(rings, copies, dead, 20_000):.2%}"
            for copies, dead in ((2, 2), (2, 10), (2, 100), (3, 10), (3, 100))
        ]
        repaired = f"repair {DETECTION + COPYING / partners:.0f} s"
        print(f"{partners} partners:", repaired, f"{days_between_losses(partners):.0f} days", *odds)


if __name__ == "__main__":
    main()
