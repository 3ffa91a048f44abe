"""A list that calls an object lost, while drains move its only copy and a user may free it.

The list has read in the catalog that the object is saved. An heir gives the verdict, from feeds
that keep their order but may be slow. Some member has the object until it is freed, so any verdict
is false. A member that exits takes the rest of its feed with it.
"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import Verdict, explore, with_item

MUTATIONS = (
    "a census is enough",
    "a report of a copy that has gone voids no call",
    "a member that leaves voids no call",
    "the frees are not read again",
)
MOST_MOVES = 3


class Member(NamedTuple):
    has_copy: bool = False
    is_up: bool = True
    is_in_view: bool = True
    feed: tuple[str, ...] = ()  # held, gone, or the answer to the call
    is_recorded: bool = False
    roll: str = "asked"  # Then answering, and answered.


class State(NamedTuple):
    members: tuple[Member, ...]
    moves: int = 0
    is_void: bool = True  # The first call is the census.
    is_freed: bool = False
    verdict: str = ""  # said by the heir, and then raised by the list


def own_steps(member: Member, mutation: str | None) -> Iterator[tuple[str, Member, bool]]:
    """Each step says whether it voids the call."""
    if not member.is_up:
        if member.is_in_view:
            gone = Member(is_up=False, is_in_view=False, roll="answered")
            yield "is found gone", gone, mutation != "a member that leaves voids no call"
        return
    if member.roll == "asked":
        yield "answers", member._replace(roll="answering", feed=(*member.feed, "answer")), False
    if not member.has_copy:
        yield "exits", member._replace(is_up=False, feed=()), False
    if member.feed:
        said, heard = member.feed[0], member._replace(feed=member.feed[1:])
        if said == "answer":
            yield "is heard to answer", heard._replace(roll="answered"), False
        else:
            voids = said == "gone" and mutation != "a report of a copy that has gone voids no call"
            yield f"reports {said}", heard._replace(is_recorded=said == "held"), voids


def holding(member: Member, has_copy: bool) -> Member:
    return member._replace(has_copy=has_copy, feed=(*member.feed, "held" if has_copy else "gone"))


def check(count: int, mutation: str | None = None) -> Verdict:
    def steps(state: State) -> Iterator[tuple[str, State]]:
        members = state.members
        for index, member in enumerate(members):
            for name, after, voids in own_steps(member, mutation):
                changed = with_item(members, index, after)
                yield (
                    f"{index} {name}",
                    state._replace(members=changed, is_void=state.is_void or voids),
                )
            if not member.has_copy:
                continue
            without = with_item(members, index, holding(member, False))
            yield "it is freed", state._replace(members=without, is_freed=True)
            for to, taker in enumerate(members):
                if to != index and taker.is_up and state.moves < MOST_MOVES:
                    moved = with_item(without, to, holding(taker, True))
                    yield (
                        f"{index} drains to {to}",
                        state._replace(members=moved, moves=state.moves + 1),
                    )
        if all(member.roll == "answered" for member in members):
            asked = tuple(
                each._replace(roll="asked") if each.is_in_view else each for each in members
            )
            yield "a call begins", state._replace(members=asked, is_void=False)
            is_final = not state.is_void or mutation == "a census is enough"
            if is_final and not any(member.is_recorded for member in members):
                yield "the heir finds no holder", state._replace(verdict="said")
        if state.verdict and (not state.is_freed or mutation == "the frees are not read again"):
            yield "the list raises", state._replace(verdict="raised")

    start = State((holding(Member(), True), *[Member()] * (count - 1)))
    return explore(start, steps, lambda state: state.verdict == "raised")
