"""Open bugs in how tasks get their arguments."""

import numpy as np
import pytest

import plasmid


@pytest.mark.xfail(reason="journal/bugs/client-tasks-miss-refs-in-arrays.md", strict=False)
def test_a_ref_in_a_masked_array_is_refused(start_cluster, monkeypatch):
    cluster = start_cluster(2)
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    store = cluster.connect(0)
    with store.job("samples") as job:
        bases = np.ma.array([store.put_value("A", job=job)], dtype=object)
        with pytest.raises(TypeError):
            plasmid.task(lambda bases: bases[0] == "A")(bases, job=job)
