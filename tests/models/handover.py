"""Giving up a primary, in every order of events. journal/jobs.md has the rules.

There is no steward here: any primary may begin or end a handover at any moment, and any node may be
given a copy. That covers any number of stewards, with any views. An answer counts from when it is
sent, and the asker may act on it at any later time, which covers delay, loss and duplication.
"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import Verdict, explore, with_item

MUTATIONS = (
    "a steward's word is enough",
    "one answer is enough",
    "a node vouches during its own handover",
    "answers to an earlier handover count",
    "a cached copy vouches",
)
MOST_CRASHES = 1


class Holder(NamedTuple):
    copy: str = "none"
    is_leaving: bool = False
    vouchers: frozenset[int] = frozenset()


class State(NamedTuple):
    holders: tuple[Holder, ...]
    crashed: int = 0  # Primaries that were lost with their nodes.


def own_steps(holder: Holder, copies: int, mutation: str | None) -> Iterator[tuple[str, Holder]]:
    kept = holder.vouchers if mutation == "answers to an earlier handover count" else frozenset()
    if holder.copy != "primary":
        yield "is given a primary", Holder("primary", False, kept)
        yield "evicts", Holder("none", False, kept)
    elif not holder.is_leaving:
        yield "begins a handover", Holder("primary", True, kept)
    else:
        yield "ends its handover", Holder("primary", False, kept)
        needed = {"a steward's word is enough": 0, "one answer is enough": 1}.get(mutation, copies)
        if len(holder.vouchers) >= needed:
            yield "lets go", Holder("cache", False, kept)


def can_vouch(holder: Holder, mutation: str | None) -> bool:
    if holder.copy == "cache":
        return mutation == "a cached copy vouches"
    may = not holder.is_leaving or mutation == "a node vouches during its own handover"
    return holder.copy == "primary" and may


def check(nodes: int, copies: int, mutation: str | None = None) -> Verdict:
    def steps(state: State) -> Iterator[tuple[str, State]]:
        def becomes(index: int, holder: Holder) -> State:
            return state._replace(holders=with_item(state.holders, index, holder))

        for index, holder in enumerate(state.holders):
            for name, after in own_steps(holder, copies, mutation):
                yield f"{index} {name}", becomes(index, after)
            if holder.copy == "primary" and state.crashed < MOST_CRASHES:
                crashed = becomes(index, Holder())._replace(crashed=state.crashed + 1)
                yield f"{index} crashes", crashed
            for witness, other in enumerate(state.holders):
                if holder.is_leaving and witness != index and can_vouch(other, mutation):
                    vouched = holder._replace(vouchers=holder.vouchers | {witness})
                    yield f"{witness} vouches to {index}", becomes(index, vouched)

    def is_short(state: State) -> bool:
        return sum(holder.copy == "primary" for holder in state.holders) + state.crashed < copies

    start = State(tuple(Holder("primary" if i < copies else "none") for i in range(nodes)))
    return explore(start, steps, is_short)
