"""A task refuses a ref that it cannot read, since its function would take that for the value."""

import functools

import numpy as np
import polars as pl
import pytest

import plasmid

HOLDERS = {
    "frame": lambda it: pl.DataFrame({"it": [it]}),
    "series": lambda it: pl.Series([it]),
    "records": lambda it: np.array([(it,)], [("it", object)]).view(np.recarray),
    "record": lambda it: np.array([(it,)], [("it", object)])[0],
    "masked": lambda it: np.ma.array([it], dtype=object),
    "partial": lambda it: functools.partial(print, it),
}


@pytest.fixture
def job(cluster, here, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    return here.job("tasks")


@pytest.mark.parametrize("holder", HOLDERS)
def test_a_ref_in_a_librarys_object_is_refused(here, job, holder):
    task = plasmid.task(lambda given: type(given).__name__)
    plain = HOLDERS[holder]("A")
    assert here.get_value(task(plain, job=job)) == type(plain).__name__
    with pytest.raises(TypeError, match="cannot be read"):
        task(HOLDERS[holder](here.put_value("A", job=job)), job=job)


def test_a_ref_in_a_default_is_refused_unless_it_is_unused_or_unread(here, job):
    ref = here.put_value("A", job=job)

    def same(reference=ref):
        return reference

    with pytest.raises(TypeError, match="default"):
        plasmid.task(same)(job=job)
    assert here.get_value(plasmid.task(same)(ref, job=job)) == "A"
    assert here.get_value(plasmid.task(same, unread="reference")(job=job)) == ref


def test_a_default_is_searched_only_at_its_first_use(here, job, monkeypatch):
    task = plasmid.task(lambda key, table={"A": "T"}: table[key])
    task("A", job=job)
    monkeypatch.setattr(plasmid.tasks, "refuse_hidden", lambda *_: pytest.fail("searched again"))
    assert here.get_value(task("A", job=job)) == "T"
