"""`plasmid stop`: stops this machine's node, or the whole cluster."""

import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import plasmid
from plasmid import layout
from plasmid._native import stop_node_and_wait
from plasmid.commands.common import node_parser

# Each look is a worker's connection, for which a draining node waits.
BETWEEN_LOOKS_SECONDS = 0.25
# A node that has just been stopped may be about to start again.
LONGEST_WAIT_FOR_A_MEMBER_SECONDS = 5
LEFT_LAST_COPIES = 3  # As the node's own status.


def stop(argv: list[str]) -> int:
    parser = node_parser(
        "stop",
        "Saves the objects of this machine's node on other nodes, and stops it. It returns when "
        "the node has ended, with status 3 if objects may have ended with it, as those do that its "
        "workers own.",
    )
    # Ends a cluster whose last node would stay for its data (no gain was measured). Off because
    # it cannot be undone. Use it when the cluster's data is no longer needed. See
    # journal/members-in-the-catalog.md.
    parser.add_argument(
        "--all", action="store_true", help="discard all the cluster's data, and stop every node"
    )
    args = parser.parse_args(argv)
    socket = args.socket or layout.default_socket()
    with ThreadPoolExecutor(1) as pool, plasmid.connect(socket, reconnect=False) as store:
        name, made = store.node, _identity_of(socket)
        if not args.all and (copies := _stranded_copies(store)):
            return _explain(f"{name} keeps running", copies)
        if args.all:
            store.stop_node(all=True)
        outcome = None if args.all else pool.submit(stop_node_and_wait, store)
        if copies := _wait_for_exit(socket, made):
            return _explain(f"{name} is draining, and stays", copies)
        try:
            if outcome is not None:
                outcome.result()
        except plasmid.ObjectLost as loss:
            print(f"plasmid stop: {name}: {loss}", file=sys.stderr)
            return LEFT_LAST_COPIES
    print("Stopped the cluster, and discarded its data." if args.all else f"Stopped {name}.")
    return 0


def _wait_for_exit(socket: str, made: tuple[int, int] | None) -> int:
    """Gives zero once the node has ended, or the number of last copies for which it stays."""
    give_up = 0.0
    while _is_there_after_a_pause(socket, made):
        try:
            with plasmid.connect(socket) as store:
                copies = _stranded_copies(store)
        except plasmid.NodeUnreachable:
            if _is_there_after_a_pause(socket, made):
                raise
            break
        give_up = (give_up or time.monotonic() + LONGEST_WAIT_FOR_A_MEMBER_SECONDS) * (copies > 0)
        if give_up and time.monotonic() > give_up:
            return copies
    return 0


def _stranded_copies(store: plasmid.Store) -> int:
    return 0 if set(store.nodes()) - {store.node} else store.stats()["last_copies"]


def _identity_of(socket: str) -> tuple[int, int] | None:
    with contextlib.suppress(FileNotFoundError):
        status = os.stat(socket)
        return status.st_ino, status.st_mtime_ns
    return None


def _is_there_after_a_pause(socket: str, made: tuple[int, int] | None) -> bool:
    """A node removes its socket as it ends. A supervisor may soon start one with another."""
    time.sleep(BETWEEN_LOOKS_SECONDS)
    return _identity_of(socket) == made


def _explain(state: str, copies: int) -> int:
    print(
        f"plasmid stop: {state}: no other member is up to take the last copies of {copies:,} "
        "objects. Start another node, or discard the cluster's data with `plasmid stop --all`",
        file=sys.stderr,
    )
    return 1
