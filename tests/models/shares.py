"""One share in the catalog, in every order of events: its founder, two holders and any closer.

No step is ever forced, so anybody may be silent for any time, and a dead node is one that stays so.
A closer may take the founder for dead at any moment. A list that cannot ask the founder goes by the
catalog, so the catalog must have every put that has returned whenever it says that it does.
"""

from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

from explore import Verdict, explore, with_item

Numbers = frozenset[int]
NONE: Numbers = frozenset()

MUTATIONS = (
    "a put does not wait for the opening",
    "a share is closed with a number outstanding",
    "a forgotten share is opened again",
    "an answer to a roll call fences nothing",
    "a holder answers with the copies that it has",
    "any holder is a witness",
    "a fenced holder takes a forwarded copy",
    "only the confirmed company counts",
    "only the company that was sent counts",
    "a put may make do with fewer witnesses",
    "a closing outlasts a publication",
    "answers of different terms add up",
    "a holder forgets numbers that are only sent",
    "a doubt is named by its term",
    "a share that a closer has closed is forgotten",
)


class Size(NamedTuple):
    copies: int
    puts: int
    terms: int
    holders: int = 2
    frees: bool = False
    restarts: bool = False
    forwards: bool = False  # A holder is told a term that the founder has had, and names no fence.


class Publish(NamedTuple):
    term: int
    company: Numbers
    saved: Numbers
    step: str  # found, reopen, close or none
    fate: str = ""  # The reply that is on its way.


class Founder(NamedTuple):
    phase: str = "new"  # new, open, closed or gone
    term: int = 0
    company: Numbers = NONE
    sent: Publish | None = None
    issued: int = 0
    put: str = ""  # Of the latest number: committing, or publishing for want of witnesses.
    answers: frozenset[tuple[int, int]] = frozenset()  # Each holder's life and fence.
    unpublished: Numbers = NONE


class Holder(NamedTuple):
    life: int
    fence: int = 0
    log: Numbers = NONE


class Row(NamedTuple):
    is_open: bool = True
    term: int = 0
    company: Numbers = NONE
    saved: Numbers = NONE
    freed: Numbers = NONE
    missing: Numbers | None = None  # Once a closer has closed it.
    closed_at: int = 0
    accepted: int = 0


class Closer(NamedTuple):
    term: int
    answered: Numbers = NONE
    found: Numbers = NONE


class State(NamedTuple):
    founder: Founder = Founder()
    holders: tuple[Holder, ...] = ()
    row: Row | None = None
    closer: Closer | None = None
    returned: Numbers = NONE  # The truth, as are the next two.
    freed: Numbers = NONE
    is_accepted: bool = False  # A user has accepted a doubt since the founder was last heard.


class Model:
    def __init__(self, size: Size, mutation: str | None):
        self.size, self.mutation = size, mutation

    def needs(self, company: Numbers) -> int:
        return min(self.size.copies - 1, len(company))

    def has_doubt(self, row: Row) -> bool:
        return row.missing is not None and len(row.missing) >= self.needs(row.company)

    def is_witnessed(self, founder: Founder) -> bool:
        lives = {life for life, fence in founder.answers if fence < founder.term}
        companies = [founder.company, (founder.sent or founder).company]
        match self.mutation:
            case "any holder is a witness":
                return len(lives) >= self.size.copies - 1
            case "a put may make do with fewer witnesses" if lives & founder.company:
                return True
            case "only the confirmed company counts":
                del companies[1]
            case "only the company that was sent counts":
                del companies[0]
        return all(len(lives & company) >= self.needs(company) for company in companies)

    def puts(self, state: State) -> Iterator[tuple[str, State]]:
        founder, number = state.founder, frozenset([state.founder.issued])
        is_closing = founder.sent is not None and founder.sent.step == "close"
        is_open = founder.phase == "open" and not is_closing
        if self.mutation == "a put does not wait for the opening" and founder.sent:
            is_open = not is_closing
        if is_open and not founder.put and founder.issued < self.size.puts:
            begun = founder._replace(issued=founder.issued + 1, put="committing")
            yield "a put begins", state._replace(founder=begun)
        done = founder._replace(put="", answers=frozenset())
        if founder.put == "publishing" and not number & founder.unpublished:
            yield "it returns", state._replace(founder=done, returned=state.returned | number)
        if founder.put != "committing":
            return
        for index, holder in enumerate(state.holders):
            if any(life == holder.life for life, _ in founder.answers):
                continue
            refuses = self.mutation != "a fenced holder takes a forwarded copy"
            if self.size.forwards and refuses and holder.fence >= founder.term:
                continue
            fence = 0 if self.size.forwards else holder.fence
            yield (
                f"holder {holder.life} confirms",
                state._replace(
                    founder=founder._replace(answers=founder.answers | {(holder.life, fence)}),
                    holders=with_item(
                        state.holders, index, holder._replace(log=holder.log | number)
                    ),
                ),
            )
        saved = done._replace(unpublished=founder.unpublished | number)
        if self.is_witnessed(founder):
            yield "it returns", state._replace(founder=saved, returned=state.returned | number)
        else:
            yield (
                "it waits to be published",
                state._replace(founder=saved._replace(put="publishing")),
            )

    def publications(self, state: State) -> Iterator[tuple[str, State]]:
        founder, sent = state.founder, state.founder.sent
        if sent is None and founder.term < self.size.terms and founder.phase != "gone":
            steps = {"new": ["found"], "closed": ["reopen"], "open": ["none"]}[founder.phase]
            is_idle = (
                not founder.put or self.mutation == "a share is closed with a number outstanding"
            )
            if founder.phase == "open" and is_idle:
                steps.append("close")
            lives = [holder.life for holder in state.holders]
            for size in range(len(lives) + 1):
                for company in combinations(lives, size):
                    for step in steps:
                        sent = Publish(
                            founder.term + 1, frozenset(company), founder.unpublished, step
                        )
                        after = state._replace(founder=founder._replace(sent=sent))
                        yield f"the founder sends {step} with {company}", after
        elif sent is not None:
            yield "the catalog takes it, perhaps again", self.publish(state, sent)
            if sent.fate:
                phase = (
                    "gone" if sent.fate == "gone" else "closed" if sent.step == "close" else "open"
                )
                yield (
                    "the founder has the reply",
                    state._replace(
                        founder=founder._replace(
                            phase=phase,
                            term=sent.term,
                            company=sent.company,
                            sent=None,
                            put="" if phase == "gone" else founder.put,
                            unpublished=founder.unpublished - sent.saved,
                        )
                    ),
                )

    def publish(self, state: State, sent: Publish) -> State:
        row = state.row
        revives = sent.step == "reopen" and self.mutation == "a forgotten share is opened again"
        if row is None and (sent.step == "found" or revives):
            row = Row()
        founder = state.founder._replace(sent=sent._replace(fate="known" if row else "gone"))
        if row is not None:
            is_named_by_term = self.mutation == "a doubt is named by its term"
            keeps = self.mutation == "answers of different terms add up" and row.missing is not None
            row = row._replace(
                is_open=sent.step != "close",
                term=sent.term,
                company=row.missing if keeps else sent.company,
                saved=row.saved | sent.saved,
                missing=None,
                closed_at=0,
                accepted=row.accepted if is_named_by_term else 0,
            )
        return state._replace(founder=founder, row=row, is_accepted=False)

    def holding(self, state: State) -> Iterator[tuple[str, State]]:
        founder, first, last = state.founder, state.holders[:1], state.holders[-1:]
        unsettled = founder.unpublished | ({founder.issued} if founder.put else NONE)
        if founder.sent and self.mutation == "a holder forgets numbers that are only sent":
            unsettled -= founder.sent.saved
        for index, holder in enumerate(state.holders):
            pruned = with_item(state.holders, index, holder._replace(log=holder.log & unsettled))
            yield f"holder {holder.life} prunes its log", state._replace(holders=pruned)
        if self.size.restarts and last[0].life < self.size.holders:
            restarted = with_item(state.holders, self.size.holders - 1, Holder(self.size.holders))
            yield "the last holder restarts", state._replace(holders=restarted)
        if self.mutation == "a holder answers with the copies that it has" and first != last:
            moved = first[0]._replace(log=NONE), last[0]._replace(log=last[0].log | first[0].log)
            yield "holder 0 drains", state._replace(holders=moved)

    def closing(self, state: State) -> Iterator[tuple[str, State]]:
        row, closer = state.row, state.closer
        if row is not None and row.is_open and (closer is None or closer.term < row.term):
            yield "a closer reads the term", state._replace(closer=Closer(row.term))
        if closer is None:
            return
        for index, holder in enumerate(state.holders):
            if self.mutation != "an answer to a roll call fences nothing":
                holder = holder._replace(fence=max(holder.fence, closer.term))
            yield (
                f"holder {holder.life} answers",
                state._replace(
                    holders=with_item(state.holders, index, holder),
                    closer=Closer(
                        closer.term, closer.answered | {holder.life}, closer.found | holder.log
                    ),
                ),
            )
        if row is None or not row.is_open:
            return
        if closer.term == row.term or self.mutation == "a closing outlasts a publication":
            missing = (row.company if row.missing is None else row.missing) - closer.answered
            row = row._replace(missing=missing, saved=row.saved | closer.found, closed_at=row.term)
            yield "the closer closes", state._replace(row=row, closer=None)

    def freeing(self, state: State) -> Iterator[tuple[str, State]]:
        row = state.row
        if row is None or not self.size.frees:
            return
        for number in (state.returned | row.saved) - row.freed:
            freed = row._replace(freed=row.freed | {number})
            yield f"{number} is freed", state._replace(row=freed, freed=state.freed | {number})
        is_in_doubt = row.is_open and self.has_doubt(row) and row.accepted != row.closed_at
        if is_in_doubt:
            accepted = row._replace(accepted=row.closed_at)
            yield "the doubt is accepted", state._replace(row=accepted, is_accepted=True)
        is_over = not row.is_open
        if self.mutation == "a share that a closer has closed is forgotten":
            is_over = is_over or (row.missing is not None and not is_in_doubt)
        if is_over and row.saved <= row.freed:
            yield "the share is forgotten", state._replace(row=None)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for part in (self.puts, self.publications, self.holding, self.closing, self.freeing):
            yield from part(state)

    def is_bad(self, state: State) -> bool:
        """Holders drop all that the catalog does not know, and serve all that it has not freed."""
        row, live = state.row, state.returned - state.freed
        if row is None:
            return bool(live)
        if not state.freed <= row.freed:
            return True
        is_in_doubt = self.has_doubt(row) and (row.accepted != row.closed_at or state.is_accepted)
        is_whole = not row.is_open or (row.missing is not None and not is_in_doubt)
        return is_whole and not live <= row.saved


def check(size: Size, mutation: str | None = None) -> Verdict:
    model = Model(size, mutation)
    start = State(holders=tuple(Holder(life) for life in range(size.holders)))
    return explore(start, model.steps, model.is_bad)
