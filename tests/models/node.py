"""What both designs for jobs have in common: one node's part in the life of one object.

A message is a tuple whose first item names the method that takes it. `tick` repeats only what has
yet to be confirmed, so a fact that nobody is bound to pass on stays unknown. The numbers in the
comments are those of the rules in journal/jobs.md.
"""

from typing import NamedTuple

NONE, CACHE, PROVISIONAL, PRIMARY, LEAVING = "none", "cache", "provisional", "primary", "leaving"
RECORDERS = 2  # Four in the product. So here a record must survive one crash.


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
        self.has_heard: set[tuple[int, Seen, str]] = set()  # Who, in what state, and which fact.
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
            self.world.put_outcome = "raised"
            self.world.on_asked_to("freed")
            self.learn("freed")

    # Frees and ends: F1 to F3, and the gossip of J2.

    def must_hear(self, fact: str) -> list[int]:
        """By default a fact goes to the next members, who pass it on, as gossip does."""
        others = [index for index in self.members("up") if index != self.index]
        later = [index for index in others if index > self.index]
        return (later + [index for index in others if index < self.index])[
            :RECORDERS
        ] + self.members("draining")

    def has_confirmed(self, index: int, fact: str) -> bool:
        return (index, self.view[index], fact) in self.has_heard

    def yet_to_hear(self, fact: str) -> list[int]:
        others = [index for index in self.must_hear(fact) if index != self.index]
        return [index for index in others if not self.has_confirmed(index, fact)]

    def learn(self, fact: str) -> None:
        self.facts.add(fact)
        self.set_copy(NONE)

    def tick_facts(self) -> None:
        if self.mutated("a record is not passed on") and self.world.tellers.isdisjoint([self]):
            return
        for fact in sorted(self.facts):
            for index in self.yet_to_hear(fact):
                self.send(index, "fact", fact, self.is_draining)

    def on_fact(self, sender: int, life: int, fact: str, is_for_drain: bool) -> None:
        self.learn(fact)
        is_draining = self.is_draining and not self.mutated("a draining node counts as a recorder")
        self.send(sender, "heard", fact, is_for_drain, "draining" if is_draining else "up")

    def on_heard(self, sender: int, life: int, fact: str, is_for_drain: bool, state: str) -> None:
        if is_for_drain == self.is_draining or self.mutated("a drain trusts old confirmations"):
            self.has_heard.add((sender, Seen(life, state), fact))
            self.has_heard.add((sender, Seen(life, "draining"), fact))

    def is_recorded(self, fact: str) -> bool:
        """Whether a call may return, or a drain end. A draining node does not count itself."""
        others = set(self.must_hear(fact)).intersection(self.members("up")) - {self.index}
        stays = not self.is_draining or self.mutated("a drain leaves its records with one node")
        return len(others) + stays >= RECORDERS and not self.yet_to_hear(fact)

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
        if not self.mutated("a drain trusts old confirmations"):
            self.has_heard.clear()

    def may_exit(self) -> bool:
        are_passed_on = all(self.is_recorded(fact) for fact in self.facts)
        may_leave_records = self.mutated("a drain takes its records with it")
        return self.is_draining and self.copy != PRIMARY and (are_passed_on or may_leave_records)
