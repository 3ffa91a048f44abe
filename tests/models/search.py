"""A reader's rounds of questions while drains move the only primary, in every order of events.

Some member always has the primary and would answer, so any verdict of ObjectLost is false. A member
answers at any moment of a round. One that has left is silent, and may come back empty. The
reader learns the latest life of a silent member from the views of those that answer.
"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import Verdict, explore, with_item

MUTATIONS = (
    "two rounds of no are enough",
    "three rounds of no are enough",
    "the members that answer may differ",
    "departures are not counted",
    "a restart is not noticed",
    "a silent member's restart is not noticed",
)
MOST_ROUNDS = 4
UNASKED, SILENT = "unasked", "silent"


class Member(NamedTuple):
    has_primary: bool = False
    is_up: bool = True
    life: int = 0
    departures: int = 0


class State(NamedTuple):
    members: tuple[Member, ...]
    answers: tuple  # Of this round.
    earlier: tuple | None = None  # Of the last.
    rounds: int = 0
    moves: int = 0
    says_lost: bool = False


def agree(earlier: tuple, answers: tuple, mutation: str | None) -> bool:
    pairs = list(zip(earlier, answers, strict=True))
    if mutation == "the members that answer may differ":
        pairs = [pair for pair in pairs if all(answer[1] != SILENT for answer in pair)]
    return all(first == second for first, second in pairs)


def reader_steps(state: State, mutation: str | None) -> Iterator[tuple[str, State]]:
    for index, member in enumerate(state.members):
        if state.answers[index] != UNASKED or member.has_primary:
            continue  # A yes ends the search well.
        life = 0 if mutation == "a restart is not noticed" else member.life
        departures = 0 if mutation == "departures are not counted" else member.departures
        if not member.is_up and mutation == "a silent member's restart is not noticed":
            life = 0
        answer = life, departures if member.is_up else SILENT
        name = f"{index} says no" if member.is_up else f"{index} is silent"
        yield name, state._replace(answers=with_item(state.answers, index, answer))
    if UNASKED in state.answers or state.rounds == MOST_ROUNDS:
        return
    rounds = state.rounds + 1
    enough = {"two rounds of no are enough": 2, "three rounds of no are enough": 3}.get(mutation)
    if enough:
        says_lost = rounds == enough
    else:
        says_lost = state.earlier is not None and agree(state.earlier, state.answers, mutation)
    fresh = (UNASKED,) * len(state.members)
    yield (
        f"round {rounds} ends",
        State(state.members, fresh, state.answers, rounds, state.moves, says_lost),
    )


def move_steps(state: State) -> Iterator[tuple[str, State]]:
    source = next(index for index, member in enumerate(state.members) if member.has_primary)
    holder = state.members[source]
    ways = {
        "evicts its own": holder._replace(has_primary=False, departures=holder.departures + 1),
        "exits": Member(is_up=False, life=holder.life),
    }
    for index, member in enumerate(state.members):
        if index != source and member.is_up:
            given = with_item(state.members, index, member._replace(has_primary=True))
            for way, after in ways.items():
                moved = state._replace(members=with_item(given, source, after))
                yield f"{source} hands over to {index}, and {way}", moved


def check(members: int, moves: int, mutation: str | None = None) -> Verdict:
    def steps(state: State) -> Iterator[tuple[str, State]]:
        yield from reader_steps(state, mutation)
        if state.moves < moves:
            for name, moved in move_steps(state):
                yield name, moved._replace(moves=state.moves + 1)
        for index, member in enumerate(state.members):
            if not member.is_up:
                started = with_item(state.members, index, Member(life=member.life + 1))
                yield f"{index} starts", state._replace(members=started)

    start = State(tuple(Member(index == 0) for index in range(members)), (UNASKED,) * members)
    return explore(start, steps, lambda state: state.says_lost)
