"""The rival design: each holder knows its fellows, and the first of them that is up repairs.

It is given every help that stays within that idea. Fellows pass on each other's names, and tell
each other of every change until it is confirmed, even after they have given up their copies.
"""

from node import CACHE, LEAVING, PRIMARY, Node

MUTATIONS = (
    "a steward's word is enough",
    "a fellow that has let go says nothing",
)


class FellowNode(Node):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.fellows: set[int] = set()
        self.said: dict[int, tuple[int, str]] = {}  # Each fellow's life and role.
        self.confirmed: dict[int, tuple] = {}

    def on_offer(self, sender: int, life: int, targets: list[int]) -> None:
        self.fellows.update(targets)
        super().on_offer(sender, life, targets)

    def on_place(self, sender: int, life: int, source: int) -> None:
        self.fellows.update([sender, source])
        super().on_place(sender, life, source)

    def statement(self) -> tuple:
        return self.role(), frozenset(self.fellows)

    def tick(self) -> None:
        super().tick()
        reachable = [at for at in self.members("up", "draining") if at in self.fellows]
        roles = {at: role for at, (life, role) in self.said.items() if life == self.life_of(at)}
        roles[self.index] = self.role()
        is_mute = self.mutated("a fellow that has let go says nothing") and self.copy == CACHE
        for index in reachable:
            has_confirmed = self.confirmed.get(index) == (self.life_of(index), self.statement())
            if index != self.index and not is_mute and not (has_confirmed and index in roles):
                self.confirmed[index] = tag = (self.world.serial(),)
                self.send(index, "tell", self.statement(), tag, index not in roles)
        holders = [
            at for at in self.members("up", "draining") if roles.get(at) in (PRIMARY, LEAVING)
        ]
        if self.copy in (PRIMARY, CACHE) and (holders or [self.index])[0] == self.index:
            self.repair(roles)

    def on_tell(self, sender: int, life: int, statement: tuple, tag: tuple, asks: bool) -> None:
        self.said[sender] = life, statement[0]
        self.fellows |= statement[1] | {sender}
        if asks:
            self.confirmed.pop(sender, None)
        self.send(sender, "told", statement, tag)

    def on_told(self, sender: int, life: int, statement: tuple, tag: tuple) -> None:
        if self.confirmed.get(sender) == tag:
            self.confirmed[sender] = life, statement
