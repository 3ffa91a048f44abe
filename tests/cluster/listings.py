"""For tests that look at what the nodes in reach hold, while others are out of it."""

import plasmid
from support import wait_until


def found_by(listing, *arguments) -> list:
    """What it gives, or had found when it raised for a silent node."""
    try:
        return listing(*arguments)
    except plasmid.NodeUnreachable as error:
        if error.results is None:
            raise
        return error.results


def wait_until_settled(store: plasmid.Store) -> None:
    """A testbed begins by restarting its nodes. Those losses must not count with a test's own."""
    store.jobs()
    wait_until(lambda: store.stats()["members_unsettled"] == 0, "all losses are made up")
