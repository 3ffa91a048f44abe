"""For tests that look at what the nodes in reach hold, while others are out of it."""

import contextlib

import plasmid
from support import wait_until


def found_by(listing, *arguments) -> list:
    """What it gives, or had found when it raised for a silent node."""
    try:
        return listing(*arguments)
    except (plasmid.NodeUnreachable, plasmid.ObjectLost) as error:
        if error.results is None:
            raise
        return error.results


def when_whole(listing, *arguments):
    """The first list that is given as whole."""
    lists = []

    def is_whole():
        with contextlib.suppress(plasmid.NodeUnreachable, plasmid.ObjectLost):
            lists.append(listing(*arguments))
        return lists

    wait_until(is_whole, "the list is whole")
    return lists[0]


def loss_of(listing, *arguments) -> plasmid.ObjectLost:
    """What it raises once it can tell. It must not give a list before that."""
    errors = []

    def has_raised():
        try:
            listed = listing(*arguments)
        except plasmid.ObjectLost as error:
            errors.append(error)
        except plasmid.NodeUnreachable:
            pass
        else:
            raise AssertionError(f"it gave {len(listed)} items as a whole list")
        return errors

    wait_until(has_raised, "the list reports a loss")
    return errors[0]


def wait_for_counts(store: plasmid.Store, job: plasmid.Job, **counts: object) -> plasmid.Job:
    """Those of `jobs` may lag."""
    found = []

    def has_them():
        found[:] = [each for each in store.jobs() if each == job]
        return found and all(getattr(found[0], name) == count for name, count in counts.items())

    wait_until(has_them, f"the job has {counts}")
    return found[0]
