"""The protocols of jobs and lists hold in their models, and fail there without any one rule."""

import costs
import fellows
import forwards
import handover
import heirs
import losses
import pytest
import search
import shares
import world

import keys

MANY = 50_000
SIZES = [
    shares.Size(copies=1, puts=2, terms=5, holders=0, frees=True),
    shares.Size(copies=2, puts=1, terms=3, holders=1, frees=True, restarts=True),
    shares.Size(copies=2, puts=2, terms=3, holders=1),
    shares.Size(copies=2, puts=1, terms=2),
    shares.Size(copies=3, puts=1, terms=2),
    shares.Size(copies=2, puts=2, terms=3, holders=1, forwards=True),
    shares.Size(copies=3, puts=1, terms=2, forwards=True),
]
LARGE_SIZES = [shares.Size(copies, puts=1, terms=3, restarts=True) for copies in (2, 3)]


@pytest.mark.parametrize("copies", [1, 2, 3])
def test_no_order_of_handovers_leaves_too_few_primaries(copies):
    assert handover.check(4, copies).counter_example is None


@pytest.mark.parametrize("mutation", handover.MUTATIONS)
def test_each_rule_of_handovers_is_needed(mutation):
    assert handover.check(4, 2, mutation).counter_example


def test_no_order_of_answers_and_reports_misleads_the_founder_of_a_forwarded_put():
    assert forwards.check(2).counter_example is None


@pytest.mark.parametrize("mutation", forwards.MUTATIONS)
def test_each_rule_of_forwarded_puts_is_needed(mutation):
    assert forwards.check(2, mutation).counter_example


def test_no_order_of_moves_gives_a_false_object_lost():
    assert search.check(5).counter_example is None


@pytest.mark.parametrize("mutation", search.MUTATIONS)
def test_each_rule_of_searches_is_needed(mutation):
    assert search.check(3, mutation).counter_example


def test_heirs_keep_every_invariant():
    assert world.first_failure(heirs.HeirNode, range(1000)) is None


@pytest.mark.parametrize("mutation", heirs.MUTATIONS)
def test_each_rule_of_heirs_is_needed(mutation):
    assert world.first_failure(heirs.HeirNode, range(MANY), mutation)


@pytest.mark.parametrize(
    "size", [*SIZES, *(pytest.param(size, marks=pytest.mark.soak) for size in LARGE_SIZES)]
)
def test_the_catalog_has_every_put_whenever_it_says_so(size):
    assert shares.check(size).counter_example is None


@pytest.mark.parametrize("mutation", shares.MUTATIONS)
def test_each_rule_of_shares_is_needed(mutation):
    assert any(shares.check(size, mutation).counter_example for size in SIZES)


def test_no_order_of_moves_and_frees_makes_a_list_report_a_false_loss():
    assert losses.check(3).counter_example is None


@pytest.mark.parametrize("mutation", losses.MUTATIONS)
def test_each_rule_of_losses_is_needed(mutation):
    assert losses.check(3, mutation).counter_example


def test_a_key_names_one_live_object_and_each_put_hears_the_truth():
    assert keys.check().counter_example is None


@pytest.mark.parametrize("mutation", keys.MUTATIONS)
def test_each_rule_of_keys_is_needed(mutation):
    assert keys.check(mutation).counter_example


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
