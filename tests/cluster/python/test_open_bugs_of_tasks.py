"""Open bugs in how tasks get their arguments."""

import sys
import types

import polars as pl
import pytest

import plasmid

UNSEEN = pytest.mark.xfail(
    reason="journal/bugs/client-tasks-miss-some-hidden-refs.md", raises=pytest.fail.Exception
)


@pytest.fixture
def job(cluster, here, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    return here.job("samples")


@UNSEEN
def test_a_ref_in_a_lazy_frame_is_refused(here, job):
    bases = pl.DataFrame({"base": [here.put_value("A", job=job)]}).lazy()
    with pytest.raises(TypeError):
        plasmid.task(lambda bases: bases.collect().item() == "A")(bases, job=job)


@UNSEEN
def test_a_ref_that_an_iterator_gets_from_another_package_is_refused(here, job, monkeypatch):
    monkeypatch.setitem(sys.modules, "registry", registry := types.ModuleType("registry"))
    registry.__file__, registry.latest = "/site-packages/registry.py", here.put_value("A", job=job)
    exec("def look_up(_): return latest", vars(registry))
    bases = [(registry.look_up(each) for each in "1")]
    with pytest.raises(TypeError):
        plasmid.task(lambda bases: next(bases[0]) == "A")(bases, job=job)


@UNSEEN
def test_a_ref_that_an_iterator_finds_only_later_is_refused(here, job):
    inbox = []

    def is_adenine(bases):
        inbox.append(here.put_value("A", job=job))  # As another thread might.
        return next(bases[0]) == "A"

    with pytest.raises(TypeError):
        plasmid.task(is_adenine)([(each for each in inbox)], job=job)
