"""A rolling restart stops at the first node that the old members refuse."""

import contextlib

import pytest

import plasmid
from catalogs import Catalog
from plasmid import launch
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


def test_a_stranger_at_a_retired_members_address_blocks_nobody(scratch):
    with contextlib.ExitStack() as cleanup:
        (scratch / "other").mkdir()
        ours, theirs = (Catalog(at, cleanup, "--timeout=2s") for at in (scratch, scratch / "other"))
        ours.command.append("--retire-after=3s")
        theirs.secret.write_text("another secret, and as long as the first")
        staying, vanished = ours.init().start().start_nodes(2)
        wait_until(lambda: has_logged(staying, "joined") and has_logged(vanished, "joined"), "both")
        vanished.kill()
        with plasmid.connect(staying.socket) as store:
            wait_until(lambda: store.nodes(all=True) == [staying.name], "the other is retired")
        options = [*theirs.shared, f"--join={theirs.init().start().address}", "--store=8MiB"]
        stranger = launch.Node(theirs.scratch, 0, vanished.name, options)
        stranger.start()
        cleanup.callback(stranger.kill)
        stranger.wait_until_ready()
        (new,) = ours.start_nodes(1)
        wait_until(lambda: has_logged(new, "joined"), "a new node is ready")
