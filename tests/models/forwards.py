"""One forwarded put in every order of events: its founder, its home and the home's partners.

The founder hears of a partner's copy in two ways, which may overtake each other: from the home's
one answer, and from the partner's own reports. Once all messages have arrived, its directory must
be the truth, or it would neither repair a loss nor free a surplus. P4 of journal/jobs.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import Verdict, explore, with_item

MUTATIONS = (
    "the home answers before its partner has",
    "a partner does not report a forwarded copy",
    "the answer overrules a report",
    "the answer overrules a new census",
    "the answer may name an earlier life",
)
MOST_FAULTS = 2


class Partner(NamedTuple):
    life: int = 0
    has_copy: bool = False
    was_asked: bool = False
    has_change: bool = False  # It has yet to report it.
    feed: tuple[tuple[int, bool, bool], ...] = ()  # Its life, a census or not, and a copy or not.
    answer: int | None = None  # The life that has told the home of its copy.


class Belief(NamedTuple):
    life: int | None = None
    has_copy: bool | None = None  # None: nobody has said.
    has_begun_anew: bool = False  # Since the object was sealed.


class State(NamedTuple):
    partners: tuple[Partner, ...]
    beliefs: tuple[Belief, ...]
    answer: tuple[int, int] | None = None  # The home's: a partner, and its life.
    has_answered: bool = False
    has_returned: bool = False
    was_stored: bool = False  # On some partner.
    faults: int = 0


def heard_from(belief: Belief, life: int, is_census: bool = False) -> Belief:
    has_restarted = belief.life not in (None, life)
    return Belief(life, None, True) if has_restarted or is_census else belief._replace(life=life)


class Model:
    def __init__(self, mutation: str | None):
        self.mutation = mutation

    def work(self, partner: Partner) -> Iterator[tuple[str, Partner]]:
        if not partner.was_asked:
            reports = self.mutation != "a partner does not report a forwarded copy"
            stored = partner._replace(has_copy=True, was_asked=True, has_change=reports)
            yield "stores it", stored._replace(answer=partner.life)
        if partner.has_change:
            feed = (*partner.feed, (partner.life, False, partner.has_copy))
            yield "reports", partner._replace(has_change=False, feed=feed)

    def faults(self, partner: Partner) -> Iterator[tuple[str, Partner]]:
        if partner.has_copy:
            yield "gives its copy up", partner._replace(has_copy=False, has_change=True)
        census = ((partner.life, True, partner.has_copy),)
        yield "begins its feed anew", partner._replace(has_change=False, feed=census)
        restarted = partner._replace(life=partner.life + 1, has_copy=False, has_change=False)
        yield "restarts", restarted._replace(feed=())

    def news(self, partner: Partner, belief: Belief) -> Iterator[tuple[str, Partner, Belief]]:
        if partner.feed:
            life, is_census, has_copy = partner.feed[0]
            after = heard_from(belief, life, is_census)
            if has_copy or not is_census:
                after = after._replace(has_copy=has_copy)
            yield "is heard", partner._replace(feed=partner.feed[1:]), after
        elif belief.life != partner.life:
            yield "answers a probe", partner, heard_from(belief, partner.life)

    def believe(self, belief: Belief, life: int) -> Belief:
        is_refuted = {
            "the answer overrules a report": belief.has_copy is not None,
            "the answer overrules a new census": belief.has_begun_anew,
            "the answer may name an earlier life": belief.life not in (None, life),
        }
        if any(refutes for rule, refutes in is_refuted.items() if rule != self.mutation):
            return belief
        return belief._replace(life=life if belief.life is None else belief.life, has_copy=True)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for index, (partner, belief) in enumerate(zip(state.partners, state.beliefs, strict=True)):

            def becomes(after: Partner, known: Belief = belief, at: int = index) -> State:
                return state._replace(
                    partners=with_item(state.partners, at, after),
                    beliefs=with_item(state.beliefs, at, known),
                    was_stored=state.was_stored or after.has_copy,
                )

            for name, after in self.work(partner):
                yield f"{index} {name}", becomes(after)
            for name, after in self.faults(partner) if state.faults < MOST_FAULTS else ():
                yield f"{index} {name}", becomes(after)._replace(faults=state.faults + 1)
            for name, after, known in self.news(partner, belief):
                yield f"{index} {name}", becomes(after, known)
            is_hasty = self.mutation == "the home answers before its partner has"
            if not state.has_answered and (partner.answer is not None or is_hasty):
                answer = (index, partner.answer or 0)
                yield f"the home names {index}", state._replace(answer=answer, has_answered=True)
        if state.answer is not None:
            index, life = state.answer
            belief = self.believe(state.beliefs[index], life)
            heard = state._replace(answer=None, beliefs=with_item(state.beliefs, index, belief))
            yield "the founder has the answer", heard._replace(has_returned=bool(belief.has_copy))
            yield "the answer is lost", state._replace(answer=None)

    def is_bad(self, state: State) -> bool:
        if state.has_returned and not state.was_stored:
            return True
        pairs = list(zip(state.partners, state.beliefs, strict=True))
        is_busy = any(partner.has_change or any(self.news(partner, of)) for partner, of in pairs)
        return not is_busy and any(partner.has_copy != bool(of.has_copy) for partner, of in pairs)


def check(partners: int, mutation: str | None = None) -> Verdict:
    model = Model(mutation)
    return explore(
        State((Partner(),) * partners, (Belief(),) * partners), model.steps, model.is_bad
    )
