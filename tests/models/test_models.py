"""The protocol of journal/jobs.md holds in its models, and fails there without any one rule."""

import costs
import fellows
import handover
import heirs
import pytest
import search
import world

MANY = 50_000
# Where the search for a failure begins, for the mutations that few seeds show.
FIRST_SEEDS = {
    "a confirmed free is forgotten": 8643,
    "a free is not recorded": 809,
    "a drain takes its records with it": 1057,
    "a drain leaves its records with one node": 10185,
}
SCRIPTED = ["a drain trusts old confirmations", "a draining node counts as a recorder"]


@pytest.mark.parametrize("copies", [1, 2, 3])
def test_no_order_of_handovers_leaves_too_few_primaries(copies):
    assert handover.check(4, copies).counter_example is None


@pytest.mark.parametrize("mutation", handover.MUTATIONS)
def test_each_rule_of_handovers_is_needed(mutation):
    assert handover.check(4, 2, mutation).counter_example


def test_no_order_of_moves_gives_a_false_object_lost():
    assert search.check(5).counter_example is None


@pytest.mark.parametrize("mutation", search.MUTATIONS)
def test_each_rule_of_searches_is_needed(mutation):
    assert search.check(3, mutation).counter_example


def test_heirs_keep_every_invariant():
    assert world.first_failure(heirs.HeirNode, range(1000)) is None


@pytest.mark.parametrize("mutation", [name for name in heirs.MUTATIONS if name not in SCRIPTED])
def test_each_rule_of_heirs_is_needed(mutation):
    first = FIRST_SEEDS.get(mutation, 0)
    assert world.first_failure(heirs.HeirNode, range(first, first + MANY), mutation)


class TwoRecordersDrain(world.World):
    """Neither has heard that the other drains. The holder is cut off, and one more node crashes."""

    def storm(self):
        self.copies = 1
        first, second, third, _, holder = self.nodes
        first.put([holder.index])
        self.settle([])
        self.isolate(first, holder.index)
        self.call(first, 1)
        for step in (self.turn, self.turn, self.drain, self.turn, self.drain):
            for node in (first, second):
                step(node, 0)
        self.crash(third, 0)


@pytest.mark.parametrize("mutation", SCRIPTED)
def test_draining_recorders_must_not_count_on_each_other(mutation):
    TwoRecordersDrain(heirs.HeirNode, 0, None).run()
    with pytest.raises(world.Violation, match="a free or an end lasts"):
        TwoRecordersDrain(heirs.HeirNode, 0, mutation).run()


def test_a_put_whose_node_dies_during_its_commit_can_leave_its_object():
    failure = world.first_failure(heirs.HeirNode, range(MANY), allowed=frozenset())
    assert failure.invariant == "a put that raised leaves nothing"


def test_fellows_keep_every_invariant_but_that_no_surplus_stays():
    assert world.first_failure(fellows.FellowNode, range(500), None, world.BEYOND_FELLOWS) is None
    assert (
        world.first_failure(fellows.FellowNode, range(4452, MANY)).invariant == "no surplus stays"
    )


@pytest.mark.parametrize("mutation", fellows.MUTATIONS)
def test_each_rule_of_fellows_is_needed(mutation):
    assert world.first_failure(fellows.FellowNode, range(MANY), mutation, world.BEYOND_FELLOWS)


def test_the_odds_of_loss_agree_with_counting_pairs():
    pairs, both_dead = 4 * costs.NODES, (10 * 9) / (costs.NODES * (costs.NODES - 1))
    expected = 1 - (1 - both_dead) ** pairs
    assert costs.odds_of_any_loss(4, 2, 10, 5000) == pytest.approx(expected, abs=0.03)


@pytest.mark.soak
@pytest.mark.parametrize("part", range(1, 11))
def test_heirs_keep_every_invariant_in_many_seeds(part):
    assert world.first_failure(heirs.HeirNode, range(part * 20_000, (part + 1) * 20_000)) is None
