"""What calls gain from the view of the cluster. See docs/membership.md."""

import pytest

import plasmid
from faults import RELAYED_FAULTS
from relay import split_name
from support import wait_until

# The error comes after 0.15 T, and used to take 0.9 T. A Timeout in between tells them apart.
TIMEOUT = 4
SOONER_THAN_ANY_SILENCE = TIMEOUT / 2


def wait_until_up(store: plasmid.Store, members: int) -> None:
    wait_until(lambda: store.stats()["members_up"] == members, f"{members} members are up")


@pytest.mark.parametrize("fault", RELAYED_FAULTS)
def test_a_node_that_was_found_down_costs_later_calls_little(start_testbed, fault):
    testbed = start_testbed(4, fault, timeout=TIMEOUT)
    # Copies go to the next address.
    first, victim, *_ = sorted(range(4), key=lambda index: split_name(testbed.nodes[index].name))
    store, name = testbed.connect(first), testbed.nodes[victim].name
    theirs, ours = testbed.connect(victim).put(b"theirs"), store.put(b"ours")
    wait_until_up(store, 4)
    recover = testbed.strike(victim, fault)
    wait_until_up(store, 3)

    for _ in range(2):
        with pytest.raises(plasmid.NodeUnreachable):
            store.push(ours, name).wait(SOONER_THAN_ANY_SILENCE)
        with pytest.raises(plasmid.OwnerDied):
            store.get(theirs, timeout=SOONER_THAN_ANY_SILENCE)
    newcomer = testbed.connect(first)
    copied = newcomer.put(b"copied", copies=3, timeout=SOONER_THAN_ANY_SILENCE)
    assert name not in newcomer.locations(copied)

    recover()
    store.push(ours, name).wait()
    assert len(newcomer.locations(newcomer.put(b"everywhere", copies=4))) == 4
    wait_until_up(store, 4)
