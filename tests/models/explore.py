"""A breadth-first search of every state of a small model, which finds the shortest failure."""

from collections import deque
from collections.abc import Callable, Hashable, Iterable
from typing import NamedTuple, TypeVar

State = TypeVar("State", bound=Hashable)


class Verdict(NamedTuple):
    states: int
    counter_example: list[str] | None


def explore(
    start: State,
    steps: Callable[[State], Iterable[tuple[str, State]]],
    is_bad: Callable[[State], bool],
) -> Verdict:
    came_from: dict[State, tuple[str, State] | None] = {start: None}
    frontier = deque([start])
    while frontier:
        state = frontier.popleft()
        if is_bad(state):
            path = []
            while (step := came_from[state]) is not None:
                path.append(step[0])
                state = step[1]
            return Verdict(len(came_from), path[::-1])
        for name, after in steps(state):
            if after not in came_from:
                came_from[after] = name, state
                frontier.append(after)
    return Verdict(len(came_from), None)


def with_item(items: tuple, index: int, item: object) -> tuple:
    return (*items[:index], item, *items[index + 1 :])
