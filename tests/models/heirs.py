"""The design with heirs: one steward keeps the directory, and holders report to it."""

from node import NONE, Node

MUTATIONS = (
    "a put's copies are final",
    "a put does not wait for its commit",
    "an absent record means a free",
    "a confirmed free is forgotten",
    "an heir does not follow the frees",
    "a steward's word is enough",
    "a steward counts a former life's report",
    "a holder forgets its former steward",
    "a steward keeps its directory when it steps down",
    "a new steward waits to be told",
    "silence ends a job",
)


class HeirNode(Node):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.knows_share = False
        self.directory: dict[int, tuple[int, str]] = {}  # Each node's life and role.
        # The stewards that may count on this node: their lives, and what they have confirmed.
        self.subscribers: dict[int, tuple[int, str | None]] = {}

    def steward(self) -> int | None:
        return next(iter(self.members("up")), None)

    def is_steward(self) -> bool:
        return self.steward() == self.index

    def tick(self) -> None:
        super().tick()
        self.tick_holder()
        if self.mutated("silence ends a job") and self.state_of(0) == "down":
            self.learn("ended")
        if self.is_steward():
            self.tick_steward()
        elif not self.mutated("a steward keeps its directory when it steps down"):
            self.directory.clear()

    # The holder: S2 and S3.

    def tick_holder(self) -> None:
        steward = self.steward()
        if self.copy != NONE and steward is not None:
            self.subscribers.setdefault(steward, (self.life_of(steward), None))
        for index, (life, confirmed) in sorted(self.subscribers.items()):
            if self.mutated("a holder forgets its former steward") and index != steward:
                del self.subscribers[index]
                continue
            is_news = (life, confirmed) != (self.life_of(index), self.role())
            if is_news and self.state_of(index) != "down":
                self.report_to(index, life)

    def report_to(self, index: int, life: int) -> None:
        serial = self.world.serial()
        self.subscribers[index] = life, f"report {serial}"
        self.send(index, "report", self.role(), f"report {serial}")

    def on_census(self, sender: int, life: int) -> None:
        self.report_to(sender, life)

    def on_confirm(self, sender: int, life: int, role: str | None, tag: str) -> None:
        if self.subscribers.get(sender, (0, None))[1] != tag:
            return
        if role is None:
            del self.subscribers[sender]
        else:
            self.subscribers[sender] = life, role

    def on_drop(self, sender: int, life: int) -> None:
        self.set_copy(NONE)

    # The steward: S1, S4 and F2.

    def on_report(self, sender: int, life: int, role: str, tag: str) -> None:
        if not self.is_steward():
            if not self.mutated("a steward keeps its directory when it steps down"):
                self.directory.clear()
            return self.send(sender, "confirm", None, tag)
        if self.mutated("an absent record means a free") and self is not self.world.putter:
            self.send(sender, "drop")
        self.knows_share = True
        self.directory[sender] = life, role
        self.send(sender, "confirm", role, tag)

    def roles(self) -> dict[int, str]:
        counts_all = self.mutated("a steward counts a former life's report")
        entries = self.directory.items()
        return {at: role for at, (life, role) in entries if counts_all or life == self.life_of(at)}

    def order_copy(self, target: int, source: int) -> None:
        if self.mutated("a new steward waits to be told"):
            self.send(target, "census")
        super().order_copy(target, source)

    def tick_steward(self) -> None:
        if not self.knows_share:
            return
        roles = self.roles()
        unheard = [index for index in self.members("up", "draining") if index not in roles]
        if not self.mutated("a new steward waits to be told"):
            for index in unheard:
                self.send(index, "census")
        holders = [index for index, role in roles.items() if role != NONE]
        if not self.facts:
            return self.repair(roles)
        for index in holders:
            if self.state_of(index) != "down":
                self.send(index, "drop")
        if self.mutated("a confirmed free is forgotten") and self.is_free_confirmed():
            self.world.forget_everywhere("freed")

    def is_free_confirmed(self) -> bool:
        """The kindest reading: every member, not only each known holder, has denied a copy."""
        roles = self.roles()
        return all(roles.get(index) == NONE for index in range(len(self.view)))

    def follows(self, fact: str) -> bool:
        if fact == "freed" and self.mutated("an heir does not follow the frees"):
            return self is self.world.putter
        return fact == "ended" or self.is_steward()
