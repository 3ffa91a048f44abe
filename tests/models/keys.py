"""Two puts of one key, in every order of events: lost replies, frees and writers that give up.

Each put has saved its object, and names it in a request that its node repeats until it has the
answer. A connection keeps its order, and a failover loses what is on it. Anybody may free what a
lookup has given. A dead node is one that takes no more steps, which leaves an unnamed object.
"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import Verdict, explore, with_item

MUTATIONS = (
    "a put that gives up frees its object",
    "a put that gives up frees nothing",
    "a repeat may name a freed object",
    "the catalog frees a loser at once",
    "a key does not record its object as saved",
)
MOST_FAILOVERS = 2


class Put(NamedTuple):
    stage: str = "saved"  # Then asked, and won, lost or raised.
    to_catalog: tuple[str, ...] = ()
    to_node: tuple[str, ...] = ()
    must_release: bool = False
    is_published: bool = False  # A closer of its share may have found nothing.
    is_freed: bool = False
    was_named: bool = False


class State(NamedTuple):
    puts: tuple[Put, ...] = (Put(), Put())
    key: int | None = None
    freed_by_user: frozenset[int] = frozenset()
    failovers: int = 0


def node_steps(put: Put, mutation: str | None) -> Iterator[tuple[str, Put]]:
    def releasing(stage: str) -> Put:
        return put._replace(stage=stage, must_release=True, to_catalog=(*put.to_catalog, "release"))

    if put.stage == "saved":
        yield "asks", put._replace(stage="asked", to_catalog=("write",))
    if put.stage == "asked":
        silent = mutation == "a put that gives up frees nothing"
        yield "gives up", put._replace(stage="raised") if silent else releasing("raised")
    if put.to_node:
        answer, put = put.to_node[0], put._replace(to_node=put.to_node[1:])
        if answer == "released":
            put = put._replace(must_release=False)
        elif put.stage == "asked":
            put = releasing("lost") if answer == "lost" else put._replace(stage="won")
        yield f"hears {answer}", put


def repeats(put: Put) -> Put:
    again = ("release",) * put.must_release + ("write",) * (put.stage == "asked")
    return put._replace(to_catalog=again, to_node=())


def execute(state: State, index: int, mutation: str | None) -> State:
    put, key = state.puts[index], state.key
    request, put = put.to_catalog[0], put._replace(to_catalog=put.to_catalog[1:])
    if request == "release":
        answer = "released"
        frees = key != index or mutation == "a put that gives up frees its object"
        put = put._replace(is_freed=put.is_freed or frees)
    elif put.is_freed and mutation != "a repeat may name a freed object":
        answer = "won"
    elif key in (None, index):
        answer, key = "won", index
        saves = mutation != "a key does not record its object as saved"
        put = put._replace(was_named=True, is_published=put.is_published or saves)
    else:
        answer = "lost"
        put = put._replace(is_freed=put.is_freed or mutation == "the catalog frees a loser at once")
    put = put._replace(to_node=(*put.to_node, answer))
    return state._replace(puts=with_item(state.puts, index, put), key=key)


def is_bad(state: State) -> bool:
    for index, put in enumerate(state.puts):
        is_named = state.key == index
        is_over = put.stage in ("lost", "raised") and not put.to_catalog and not put.must_release
        if (
            (is_named and (put.is_freed or not put.is_published))
            or (put.was_named and put.is_freed and index not in state.freed_by_user)
            or (put.stage in ("won", "lost") and put.was_named != (put.stage == "won"))
            or (is_over and not is_named and not put.is_freed)
        ):
            return True
    return False


def check(mutation: str | None = None) -> Verdict:
    def steps(state: State) -> Iterator[tuple[str, State]]:
        for index, put in enumerate(state.puts):
            for name, after in node_steps(put, mutation):
                yield f"{index} {name}", state._replace(puts=with_item(state.puts, index, after))
            if put.to_catalog:
                yield f"{index}'s {put.to_catalog[0]} is done", execute(state, index, mutation)
        if state.key is not None:
            freed = with_item(state.puts, state.key, state.puts[state.key]._replace(is_freed=True))
            by_user = state.freed_by_user | {state.key}
            yield "a user frees", state._replace(puts=freed, key=None, freed_by_user=by_user)
        if state.failovers < MOST_FAILOVERS:
            puts = tuple(repeats(put) for put in state.puts)
            yield "a failover", state._replace(puts=puts, failovers=state.failovers + 1)

    return explore(State(), steps, is_bad)
