"""A disk that hangs should not delay the promotion of a copy that is only in memory."""

import time

import pytest

import plasmid
from load import primary_bytes
from support import MIB, cache_on, switch_to_hang_disk


@pytest.mark.parametrize("is_in_memory_too", [False, True])
def test_a_last_copy_is_promoted_while_another_waits_for_the_disk(
    start_cluster, tmp_path, is_in_memory_too
):
    cluster = start_cluster(4, store="8MiB", timeout=1, full_timeout="10m", spill_dir=tmp_path)
    switch = switch_to_hang_disk(cluster.nodes[2], tmp_path)
    owner, leaving, holder, home = map(cluster.connect, range(4))
    spilled, cached = owner.scatter([bytes(MIB)] * 2, [holder.node, home.node])
    cache_on(leaving, spilled)
    holder.free(holder.put(bytes(15 * MIB // 2)))
    if is_in_memory_too:
        holder.get(spilled)
    cache_on(holder, cached)
    switch.touch()
    try:
        with pytest.raises(plasmid.Error, match="have not left"):
            leaving.drain(patience=1)  # It has the spilled copy checked.
        cluster.nodes[3].restart()
        owner.scatter([b""], [home.node])  # So that it hears of the restart.
        deadline = time.monotonic() + 3
        while primary_bytes(holder) < 2 * MIB:
            assert time.monotonic() < deadline, "the last copy is still only cached"
            time.sleep(0.05)
    finally:
        switch.unlink()
