"""What the checker found: how often each promise was put to the test, and each time it broke."""

from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum


class Promise(StrEnum):
    """Numbered as in docs/guarantees.md."""

    RIGHT_BYTES = "1a a get returns what was put"
    DAMAGE = "1b a flipped bit reaches no reader"
    VIEWS = "1d a view outlasts a free or a death"
    HOME = "2a a home keeps its primary, even after a silence"
    JUSTIFIED = "2b an error has a fault of its type behind it"
    SHORT_FAULTS = "2b a get rides out a short fault"
    OTHER_COPY = "2b another copy serves when the home is out"
    HEALING = "2c a get that failed succeeds after the heal"
    ENDS = "3  every call ends"
    OWNER_DEADLINE = "3a OwnerDied within the timeout"
    LOST_DEADLINE = "3a ObjectLost within the timeout"
    AFTER_OWNER = "3b no read a timeout after the owner went"
    AFTER_FREE = "3b no read a timeout after a free"
    DESTINATION_DEADLINE = "3c a push or scatter fails within the timeout"
    OWN_NODE_DEADLINE = "3c a call fails in time if its node is out"
    GATHER_DEADLINE = "3d no other object holds back a failed gather"
    BUDGET = "4a bytes in flight stay under the budget"
    ZERO = "4c memory returns to zero"
    PUSH_ORDER = "5a pushed objects appear in order"
    PUSH_ARRIVES = "5a what a push confirmed is there"
    TWO_COPIES = "6a copies=2 is on two nodes when it returns"
    SECOND_COPY = "6b with two copies, losing one loses nothing"
    REPAIR = "6b a lost copy is replaced in time"
    DETACHED = "7a a detached object outlives its creator"
    SCOPE = "7b a scope frees what it was not told to keep"
    DRAINED = "8a a drained node can be stopped"
    DRAINING = "8b a drained node takes no primaries"
    QUOTA = "9d an owner stays under its quota"
    ADOPTED = "9e an adopted object outlives the first"
    SPILL = "9f a get succeeds while the home has spilled"
    OWN_DISK = "9g a reader is served though its own disk failed"
    NO_CRASH = "-  no node or worker crashes"


@dataclass
class Verdict:
    exercised: Counter[Promise] = field(default_factory=Counter)
    violations: list[tuple[Promise, str]] = field(default_factory=list)
    longest_waits: dict[Promise, float] = field(default_factory=dict)
    faults: Counter[str] = field(default_factory=Counter)
    totals: Counter[str] = field(default_factory=Counter)

    def note_wait(self, promise: Promise, seconds: float) -> None:
        self.longest_waits[promise] = max(seconds, self.longest_waits.get(promise, 0))

    def add(self, other: "Verdict") -> None:
        self.exercised.update(other.exercised)
        self.violations += other.violations
        self.faults.update(other.faults)
        self.totals.update(other.totals)
        for promise, seconds in other.longest_waits.items():
            self.note_wait(promise, seconds)
