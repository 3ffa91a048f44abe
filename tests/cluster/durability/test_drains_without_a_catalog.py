"""Drains move data, and end, while the catalog is away."""

import pytest
from test_sigterm import terminate

import plasmid
from load import mixed_buffers
from support import read_dataset, write_tree


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("how", ["SIGTERM", "by hand"])
def test_two_nodes_leave_in_turn_with_all_kinds_of_objects(start_cluster, scratch, how, fault):
    cluster, tree = start_cluster(4, drain_time="1h"), {"index": b"GATTACA"}
    reader, buffers = cluster.connect(0), mixed_buffers(50)
    saved = [reader.scatter(buffers, [cluster.names[1]] * len(buffers))]
    with cluster.connect(1) as founder:
        name = plasmid.datasets.put(founder, write_tree(scratch / "tree", tree))
        for copies in (1, 2):
            job = founder.job("results", copies=copies, detached=True)
            saved.append(founder.put_many(buffers, job=job))
            founder.free(founder.put(b"scratch", job=job))
        getattr(cluster.catalog, fault)()
        saved.append(founder.put_many(buffers, job=job))  # The catalog never hears of these.
    for index in (1, 2):
        if how == "by hand":
            with cluster.connect(index) as operator:
                operator.drain()
            cluster.nodes[index].kill()
        else:
            terminate(cluster.nodes[index])
            assert "event=drained" in cluster.nodes[index].log.read_text()
    assert [reader.get_many(refs) for refs in saved] == [buffers] * len(saved)
    assert read_dataset(reader, name) == tree
    cluster.catalog.restart()
