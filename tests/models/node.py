"""What both designs for jobs have in common: one node's part in the life of one object.

A message is a tuple whose first item names the method that takes it. `tick` repeats only what has
yet to be confirmed, so a fact that nobody is bound to pass on stays unknown. The numbers in the
comments are those of the rules in journal/jobs.md.
"""

from typing import NamedTuple

NONE, CACHE, PROVISIONAL, PRIMARY, LEAVING = "none", "cache", "provisional", "primary", "leaving"


class Seen(NamedTuple):
    """One node's view of another. Lives are only ever compared for equality."""

    life: int
    state: str  # "up", "draining" or "down".


class Node:
    def __init__(self, world, index: int, life: int, view: list[Seen]):
        self.world, self.index, self.life, self.view = world, index, life, view
        self.copy = NONE
        self.is_draining = False
        self.is_fetching = False
        self.putter: tuple[int, int] | None = None  # Of a provisional copy.
        self.handover: int | None = None
        self.vouchers: set[int] = set()
        self.facts: set[str] = set()  # "freed" and "ended". They only accumulate.
        self.put_stage: str | None = None
        self.put_targets: list[int] = []
        self.put_awaited: set[int] = set()

    def send(self, to: int, *message) -> None:
        self.world.post(self, to, message)

    def mutated(self, name: str) -> bool:
        return self.world.mutation == name

    def state_of(self, index: int) -> str:
        own = "draining" if self.is_draining else "up"
        return own if index == self.index else self.view[index].state

    def life_of(self, index: int) -> int:
        return self.life if index == self.index else self.view[index].life

    def members(self, *states: str) -> list[int]:
        """In the order of the ranking, which here is that of the indexes."""
        return [index for index in range(len(self.view)) if self.state_of(index) in states]

    def role(self) -> str:
        return LEAVING if self.copy == PRIMARY and self.is_draining else self.copy

    def set_copy(self, copy: str) -> None:
        self.copy, self.is_fetching, self.handover = copy, False, None

    def may_take(self) -> bool:
        return not self.facts and not self.is_draining

    def tick(self) -> None:
        self.tick_put()
        self.tick_facts()
        if self.copy == PROVISIONAL and self.is_put_over():
            self.set_copy(NONE)

    # A put: P1 to P3.

    def put(self, targets: list[int]) -> None:
        self.put_targets, self.put_awaited, self.put_stage = targets, set(targets), "offer"
        if self.facts:
            self.fail_put()

    def tick_put(self) -> None:
        for target in sorted(self.put_awaited):
            self.send(target, self.put_stage, self.put_targets)

    def is_put_over(self) -> bool:
        index, life = self.putter
        return self.state_of(index) == "down" or self.life_of(index) != life

    def on_offer(self, sender: int, life: int, targets: list[int]) -> None:
        if self.copy in (NONE, CACHE) and self.may_take():
            self.set_copy(PRIMARY if self.mutated("a put's copies are final") else PROVISIONAL)
            self.putter = sender, life
        if self.role() in (PROVISIONAL, PRIMARY):
            self.send(sender, "done", "offer")

    def on_commit(self, sender: int, life: int, targets: list[int]) -> None:
        if self.copy == PROVISIONAL and self.may_take():
            self.set_copy(PRIMARY)
        if self.role() == PRIMARY:
            self.send(sender, "done", "commit")

    def on_done(self, sender: int, life: int, stage: str) -> None:
        if stage != self.put_stage:
            return
        self.put_awaited.discard(sender)
        if self.put_awaited:
            return
        if stage == "offer":
            self.put_stage, self.put_awaited = "commit", set(self.put_targets)
            self.world.has_committed = True
        if stage == "commit" or self.mutated("a put does not wait for its commit"):
            self.world.put_outcome = self.world.put_outcome or "returned"
        if stage == "commit":
            self.put_stage = None

    def fail_put(self) -> None:
        self.put_stage, self.put_awaited = None, set()
        if self.world.put_outcome is None:
            self.world.put_outcome, self.put_stage = "raised", "failed"
            self.learn("freed")

    # Frees and ends. The catalog has them, and a tick may come at any time after that.

    def follows(self, fact: str) -> bool:
        return True

    def learn(self, fact: str) -> None:
        self.facts.add(fact)
        self.set_copy(NONE)

    def tick_facts(self) -> None:
        if self.put_stage == "failed":
            self.world.recorded.add("freed")
        for fact in sorted(self.world.recorded):
            if self.follows(fact):
                self.learn(fact)

    # Repairs: R1 and R2.

    def repair(self, roles: dict[int, str]) -> None:
        """From what this node believes that each has. Any belief is safe."""
        reachable = self.members("up", "draining")
        held = {index: roles[index] for index in reachable if roles.get(index, NONE) != NONE}
        primaries = [index for index, role in held.items() if role == PRIMARY]
        sources = [index for index, role in held.items() if role != PROVISIONAL]
        copies = self.world.copies
        if len(primaries) < copies:
            candidates = [index for index in self.members("up") if index not in primaries]
            if sources and candidates:
                self.order_copy(self.world.choose(candidates), self.world.choose(sources))
            return
        surplus = primaries[copies:] + [index for index in held if held[index] == LEAVING]
        for index in surplus:
            self.send(index, "hint", primaries[:copies])

    def order_copy(self, target: int, source: int) -> None:
        self.send(target, "place", source)

    def on_place(self, sender: int, life: int, source: int) -> None:
        if self.may_take() and self.copy != PRIMARY:
            self.is_fetching = True
            self.send(source, "fetch")

    def on_fetch(self, sender: int, life: int) -> None:
        if self.copy in (PRIMARY, CACHE):
            self.send(sender, "bytes")

    def on_bytes(self, sender: int, life: int) -> None:
        if self.is_fetching and self.may_take():
            self.set_copy(PRIMARY)

    # Handovers: H1 to H3.

    def on_hint(self, sender: int, life: int, witnesses: list[int]) -> None:
        if self.copy != PRIMARY:
            return
        if self.mutated("a steward's word is enough"):
            return self.set_copy(CACHE)
        if self.handover is None:
            self.handover, self.vouchers = self.world.serial(), set()
        for witness in witnesses:
            if witness != self.index:
                self.send(witness, "ask_to_vouch", self.handover)

    def on_ask_to_vouch(self, sender: int, life: int, handover: int) -> None:
        if self.role() == PRIMARY:
            self.handover = None
            self.send(sender, "vouch", handover)

    def on_vouch(self, sender: int, life: int, handover: int) -> None:
        if handover == self.handover:
            self.vouchers.add(sender)
            if len(self.vouchers) >= self.world.copies:
                self.set_copy(CACHE)

    # A drain: D1 and D2. Here its copies are ordered like any others, which is slower and no safer.

    def drain(self) -> None:
        self.is_draining = True

    def may_exit(self) -> bool:
        return self.is_draining and self.copy != PRIMARY
