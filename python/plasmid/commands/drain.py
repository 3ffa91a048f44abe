"""`plasmid drain`: makes a node safe to stop."""

import sys

import plasmid
from plasmid._native import format_size
from plasmid.commands.common import duration, node_parser, progress

REFS_SHOWN = 10


def drain(argv: list[str]) -> int:
    parser = node_parser(
        "drain",
        "Has the primaries on a node saved on others, so that it can be stopped. From then on it "
        "takes no puts and no new primaries. Objects whose owner is on the node cannot be saved: "
        "if there are any, this lists them and does nothing, unless forced.",
    )
    action = parser.add_mutually_exclusive_group()
    # Keeps a worker from holding up maintenance (no gain was measured). Off because stopping the
    # node then loses what is owned there. Use it once --dry-run has shown that those objects are
    # dispensable. See journal/durability.md.
    action.add_argument("--force", action="store_true", help="even if objects will die")
    action.add_argument("--dry-run", action="store_true", help="only list what would die")
    action.add_argument("--cancel", action="store_true", help="put the node back in service")
    parser.add_argument(
        "--patience",
        type=duration,
        default=60,
        metavar="DURATION",
        help="give up when no object has moved for this long; default: 60s",
    )
    args = parser.parse_args(argv)

    with plasmid.connect(args.socket) as store:
        if args.cancel:
            store.resume()
            print(f"{store.node} is in service.")
            return 0
        owners = store.owned_here()
        for owned in owners:
            print(_describe(owned, store.node, None if args.dry_run else REFS_SHOWN), flush=True)
        if args.dry_run:
            if copies := store.stats()["last_copies"]:
                print(_describe_copies(store, copies))
            elif not owners:
                print(f"No object would die with {store.node}.")
        elif owners and not args.force:
            print("plasmid drain: refused; free those objects, or use --force", file=sys.stderr)
            return 1
        else:
            _move_primaries(store, args.force, args.patience)
    return 0


def _describe(owned: dict, node: str, most_refs: int | None) -> str:
    who = f"worker {owned['owner']}"
    if owned["silent"]:
        return f"Whatever is owned by {who}, which does not answer, would die with {node}."
    count = "1 object" if owned["objects"] == 1 else f"{owned['objects']:,} objects"
    lines = [f"{count} of {format_size(owned['bytes'])}, owned by {who}, would die with {node}:"]
    shown = owned["refs"][:most_refs]
    lines += [f"  {ref}  {format_size(ref.size)}" for ref in shown]
    if more := owned["objects"] - len(shown):
        lines.append(f"  and {more:,} more")
    return "\n".join(lines)


def _describe_copies(store: plasmid.Store, copies: int) -> str:
    held = f"{store.node} has copies of objects or datasets ({copies:,})"
    if set(store.nodes()) - {store.node}:
        return f"{held}. Any that is the last would die with it, unless it is drained first."
    return f"{held}. Any that is the last would die with it: no other member is up to take them."


def _move_primaries(store: plasmid.Store, force: bool, patience: float) -> None:
    def kept() -> int:
        return store.stats()["store_primary_bytes"]

    before = kept()
    try:
        with progress("Moving", before, lambda: before - kept()):
            store.drain(force=force, patience=patience)
    except (plasmid.Timeout, KeyboardInterrupt):
        advice = "run this again to go on, or with --cancel to put it back in service"
        print(f"{store.node} is not safe to stop: {advice}.", file=sys.stderr)
        raise
    would_die = force and store.owned_here()
    verdict = "Stopping it ends its workers' objects" if would_die else "It can be stopped"
    print(f"Drained {store.node} of {format_size(max(before - kept(), 0))}. {verdict}.")
