"""A damaged copy hides no object from a list."""

import os

import pytest

import plasmid
from faults import TIMEOUT
from listings import loss_of
from support import flip_bit, wait_until


def test_a_damaged_second_copy_hides_no_object_from_a_list(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    home, data = cluster.connect(0), os.urandom(50_000)
    job = home.job("samples", detached=True, copies=2)
    ref = home.put(data, job=job)
    (second,) = {cluster.names.index(name) for name in home.locations(ref)} - {0}
    reader = cluster.connect(second)
    cluster.nodes[0].freeze()
    try:
        flip_bit(cluster.nodes[second], data, 100)
        with pytest.raises(plasmid.Error):
            reader.get(ref)
        wait_until(lambda: len(reader.nodes()) == 3, "the founder is down")
        assert len(loss_of(reader.refs, job).lost) == 1
    finally:
        cluster.nodes[0].thaw()
