"""A rolling restart stops at the first node that the old members refuse."""

import contextlib

import pytest

import plasmid
from catalogs import Catalog
from support import wait_until


def has_logged(node, event: str) -> bool:
    return f"event={event} " in node.log.read_text()


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_node_is_not_ready_while_a_member_refuses_it(scratch, is_retired):
    with contextlib.ExitStack() as cleanup:
        catalog = Catalog(scratch, cleanup, "--timeout=2s")
        catalog.command += ["--retire-after=3s"] * is_retired
        (old,) = catalog.init().start().start_nodes(1)
        wait_until(lambda: has_logged(old, "joined"), "the old node has joined")
        catalog.stop()
        catalog.secret.write_text("another secret, and as long as the first")
        (new,) = catalog.start().start_nodes(1)
        wait_until(lambda: has_logged(new, "member_refuses"), "it is refused")
        if is_retired:
            with plasmid.connect(new.socket) as store:
                wait_until(lambda: old.name not in store.nodes(all=True), "the old one is retired")
            assert not has_logged(new, "joined")
            (new,) = catalog.start_nodes(1)
            wait_until(lambda: has_logged(new, "member_refuses"), "the next is refused too")
        assert not has_logged(new, "joined")
        old.kill()
        wait_until(lambda: has_logged(new, "joined"), "mere silence blocks nothing")
