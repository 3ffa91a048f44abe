"""Runs either design through random faults, lets it come to rest, and checks the invariants.

No clock exists. Views are arbitrary and may be out of date, a link delivers in order but may lose
any of its messages' tail, and a crash loses all of a node's state. Each seed draws its own rates of
faults, since rare interleavings need some kinds to be absent and others to be frequent.
"""

import itertools
import random
from collections import deque
from typing import NamedTuple

from node import CACHE, NONE, PRIMARY, Node, Seen

NODES = 5
STEPS = 300
MOST_CALM_ROUNDS = 60
# The usual weight of each kind of step.
FAULTS = {"cut": 1, "stall": 3, "heal": 1, "doubt": 2, "notice": 2, "isolate": 1, "gossip": 3}
FAULTS |= {"crash": 0.3, "drain": 2, "start": 1, "read": 1, "evict": 1, "call": 0.5}
WORK = {"tick": 6, "deliver": 12, "turn": 6}


class Violation(Exception):
    """Its first argument names the invariant."""


class Failure(NamedTuple):
    seed: int
    invariant: str
    trace: list[str]


class World:
    def __init__(self, design: type[Node], seed: int, mutation: str | None):
        self.design, self.mutation = design, mutation
        self.random = random.Random(seed)
        self.serial = itertools.count(1).__next__
        self.copies = self.random.choice((1, 2, 2))
        self.links: dict[tuple[int, int], deque] = {}
        self.stalled: set[tuple[int, int]] = set()
        self.lives = [0] * NODES
        self.nodes: list[Node | None] = [
            design(self, index, 0, [Seen(0, "up")] * NODES) for index in range(NODES)
        ]
        self.is_calm = False
        self.trace: list[str] = []
        self.recorded: set[str] = set()  # The catalog's facts: "freed" and "ended".
        # What only the checks know.
        self.asked: set[str] = set()
        self.putter = self.nodes[0]
        self.put_outcome: str | None = None
        self.has_committed = False
        self.crashed_primaries = 0

    def up(self) -> list[Node]:
        return [node for node in self.nodes if node]

    def count(self, copy: str) -> int:
        return sum(node.copy == copy for node in self.up())

    def choose(self, options: list[int]) -> int:
        return options[0] if self.is_calm else self.random.choice(options)

    def truth(self, index: int) -> Seen:
        node = self.nodes[index]
        state = "down" if not node else "draining" if node.is_draining else "up"
        return Seen(self.lives[index], state)

    def post(self, sender: Node, to: int, message: tuple) -> None:
        link = self.links.setdefault((sender.index, to), deque())
        if self.nodes[to] and (not link or link[-1] != (sender.life, message)):
            link.append((sender.life, message))

    def ready_links(self) -> list[tuple[int, int]]:
        return [pair for pair, link in self.links.items() if link and pair not in self.stalled]

    def deliver(self, sender: int, to: int) -> None:
        life, (kind, *fields) = self.links[sender, to].popleft()
        self.trace.append(f"{sender} to {to}: {kind} {fields}")
        getattr(self.nodes[to], f"on_{kind}")(sender, life, *fields)
        self.check_step()

    def forget_everywhere(self, fact: str) -> None:
        self.recorded.discard(fact)
        for node in self.up():
            node.facts.discard(fact)

    def stop(self, node: Node) -> None:
        self.nodes[node.index] = None
        for sender in range(NODES):
            self.links.pop((sender, node.index), None)
        if node is self.putter:
            self.put_outcome = self.put_outcome or "raised with its node"

    # The faults and the users. Each is given a node that runs, and the index of any node.

    def cut(self, node: Node, other: int) -> None:
        self.links.pop((node.index, other), None)

    def stall(self, node: Node, other: int) -> None:
        self.stalled ^= {(node.index, other)}

    def doubt(self, node: Node, other: int) -> None:
        node.view[other] = node.view[other]._replace(state="down")

    def notice(self, node: Node, other: int) -> None:
        node.view[other] = self.truth(other)

    def heal(self, node: Node, other: int) -> None:
        self.stalled.clear()

    def isolate(self, node: Node, other: int) -> None:
        for each in self.up():
            if each.index != other:
                self.doubt(each, other)
                self.stalled |= {(each.index, other), (other, each.index)}

    def gossip(self, node: Node, other: int) -> None:
        for each in self.up():
            self.notice(each, other)

    def turn(self, node: Node | None, other: int) -> None:
        for each in self.up():
            each.tick()
        while ready := self.ready_links():
            self.deliver(*self.random.choice(ready))

    def crash(self, node: Node, other: int) -> None:
        if len(self.up()) > 1:
            self.crashed_primaries += node.copy == PRIMARY
            self.stop(node)

    def drain(self, node: Node, other: int) -> None:
        if node.may_exit():
            self.stop(node)
        elif not node.is_draining and self.can_spare_a_node():
            node.drain()

    def can_spare_a_node(self) -> bool:
        draining = sum(node.is_draining for node in self.up())
        return draining < 2

    def start(self, node: Node | None, other: int) -> None:
        if not self.nodes[other]:
            self.lives[other] = self.serial()
            view = list(node.view) if node else [Seen(0, "up")] * NODES
            self.nodes[other] = self.design(self, other, self.lives[other], view)

    def read(self, node: Node, other: int) -> None:
        source = self.nodes[other]
        if node.copy == NONE and not node.facts and source and source.copy in (PRIMARY, CACHE):
            node.set_copy(CACHE)
            if hasattr(node, "fellows"):
                node.fellows.add(other)

    def evict(self, node: Node, other: int) -> None:
        if node.copy == CACHE:
            node.set_copy(NONE)

    def call(self, node: Node, other: int) -> None:
        fact = "ended" if other == 0 else "freed"
        if fact == "freed" and self.put_outcome is None:
            self.putter.fail_put()
        elif fact == "ended" or self.put_outcome == "returned":
            self.asked.add(fact)
            self.recorded.add(fact)

    # The run.

    def run(self) -> None:
        self.storm()
        self.trace.append("the faults end")
        self.settle(range(self.random.randrange(2), NODES))  # The owner's node may never return.
        self.check_rest()

    def storm(self) -> None:
        self.putter.put(self.random.sample(range(NODES), self.copies))
        if self.random.random() < 0.7:
            self.settle(range(NODES))
        rates = {kind: rate * self.random.choice((0, 1, 3)) for kind, rate in FAULTS.items()} | WORK
        steps = self.random.randrange(STEPS)
        for kind in self.random.choices(list(rates), list(rates.values()), k=steps):
            node, other = self.random.choice(self.up()), self.random.randrange(NODES)
            if kind == "deliver":
                if ready := self.ready_links():
                    self.deliver(*self.random.choice(ready))
                continue
            self.trace.append(f"{node.index} {kind} {other}")
            node.tick() if kind == "tick" else getattr(self, kind)(node, other)
            self.check_step()
            if not self.up():
                self.start(None, other)

    def settle(self, restarted) -> None:
        """Every node sees the truth and is heard, until none has anything to say."""
        self.is_calm = True
        self.stalled.clear()
        for turn in range(MOST_CALM_ROUNDS):
            if turn == MOST_CALM_ROUNDS // 3 and self.putter.put_stage:
                self.putter.fail_put()
            before = [(node, node.copy) for node in self.nodes if node]
            for index in restarted:
                self.start(None, index)
            for node in self.up():
                node.view = [self.truth(index) for index in range(NODES)]
                node.tick()
            was_busy = any(self.links.values())
            while ready := self.ready_links():
                self.deliver(*self.random.choice(ready))
            for node in self.up():
                if node.may_exit():
                    self.stop(node)
            if not was_busy and before == [(node, node.copy) for node in self.nodes if node]:
                self.is_calm = False
                return
        raise Violation("it comes to rest")

    def check_step(self) -> None:
        is_wanted = self.put_outcome == "returned" and not self.asked
        if is_wanted and self.count(PRIMARY) + self.crashed_primaries < self.copies:
            raise Violation("only a crash costs a primary")

    def check_rest(self) -> None:
        is_empty = self.count(NONE) == len(self.up())
        is_known = any(node.facts for node in self.up())
        if not is_empty and (is_known or self.asked):
            raise Violation("a free or an end lasts")
        if not is_empty and self.put_outcome != "returned" and not self.has_committed:
            raise Violation("a put that failed before its commit leaves nothing")
        if not is_empty and self.count(PRIMARY) < self.copies:
            raise Violation("lost copies are made again")
        if self.count(PRIMARY) > self.copies:
            raise Violation("no surplus stays")
        if not is_empty and self.put_outcome != "returned":
            raise Violation("a put that raised leaves nothing")


# The first is beyond any protocol, and the second beyond the design without heirs.
BEYOND_BOTH = frozenset({"a put that raised leaves nothing"})
BEYOND_FELLOWS = BEYOND_BOTH | {"no surplus stays"}


def first_failure(
    design: type[Node], seeds: range, mutation: str | None = None, allowed=BEYOND_BOTH
) -> Failure | None:
    for seed in seeds:
        world = World(design, seed, mutation)
        try:
            world.run()
        except Violation as violation:
            if violation.args[0] not in allowed:
                return Failure(seed, violation.args[0], world.trace)
    return None
