"""A search of all members while drains move the only primary, in every order of events.

Some member always has a primary and would answer, so any verdict of ObjectLost is false. A member
that has left is silent, and may come back empty. The searcher hears of that life at any later time.
"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import Verdict, explore, with_item

ROUNDS_INSTEAD = {"two rounds of no are enough": 2, "three rounds of no are enough": 3}
MUTATIONS = (
    *ROUNDS_INSTEAD,
    "a member vouches before the searcher has heard of its copy",
    "the no of a former life counts",
    "a new life vouches before the searcher knows of it",
)


class Member(NamedTuple):
    is_up: bool = True
    has_primary: bool = False
    is_watching: bool = False  # This life has said no.
    is_counted: bool = False  # The searcher has its no.
    is_known: bool = True  # Otherwise the searcher goes by the former life's no, or its silence.


class State(NamedTuple):
    members: tuple[Member, ...]
    rounds: int = 0


def own_steps(member: Member, is_spare: bool, mutation: str | None) -> Iterator[tuple[str, Member]]:
    """A yes, or word of a new copy, ends the search well, so neither is a step."""
    if not member.is_up:
        yield "starts", Member(is_counted=member.is_counted, is_known=False)
        return
    if not member.is_known:
        keeps_count = member.is_counted and mutation == "the no of a former life counts"
        yield "is heard of", member._replace(is_known=True, is_counted=keeps_count)
    elif not member.has_primary:
        yield "says no", member._replace(is_watching=True, is_counted=True)
    if not member.has_primary:
        yield "is given a primary", member._replace(has_primary=True)
    elif is_spare:
        yield "lets go", member._replace(has_primary=False)
    if is_spare or not member.has_primary:
        yield "exits", Member(is_up=False, is_counted=member.is_counted)


def check(members: int, mutation: str | None = None) -> Verdict:
    rounds = ROUNDS_INSTEAD.get(mutation, 1)
    obeys_watch = mutation not in (
        *ROUNDS_INSTEAD,
        "a member vouches before the searcher has heard of its copy",
    )
    may_be_unknown = mutation == "a new life vouches before the searcher knows of it"

    def can_vouch(member: Member) -> bool:
        is_held_back = member.is_watching and obeys_watch
        return member.has_primary and not is_held_back and (member.is_known or may_be_unknown)

    def steps(state: State) -> Iterator[tuple[str, State]]:
        for index, member in enumerate(state.members):
            is_spare = any(can_vouch(each) for i, each in enumerate(state.members) if i != index)
            for name, after in own_steps(member, is_spare, mutation):
                yield f"{index} {name}", State(with_item(state.members, index, after), state.rounds)
        if all(each.is_counted or not (each.is_up and each.is_known) for each in state.members):
            fresh = tuple(member._replace(is_counted=False) for member in state.members)
            yield "a round ends", State(fresh, state.rounds + 1)

    start = State(tuple(Member(has_primary=index == 0) for index in range(members)))
    return explore(start, steps, lambda state: state.rounds == rounds)
