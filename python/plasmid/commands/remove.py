"""`plasmid remove`: declares a node gone."""

import plasmid
from plasmid.commands.common import node_parser, utf8


def remove(argv: list[str]) -> int:
    parser = node_parser(
        "remove",
        "Declares a dead or unreachable node gone for good. Calls that wait for it fail, and the "
        "objects that its workers owned are freed on every node. The jobs of its drivers end. "
        "A node that is stopped by a signal says so itself, and needs no removal.",
    )
    parser.add_argument("node", type=utf8, metavar="NODE", help="its HOST:PORT")
    # Ends the objects of a running node's workers (no gain was measured). Off because a mistyped
    # name would lose them. Use it for a node that answers here and is cut off from the rest. See
    # journal/joining.md.
    parser.add_argument("--force", action="store_true", help="even if the node may be running")
    args = parser.parse_args(argv)
    with plasmid.connect(args.socket) as store:
        store.remove_node(args.node, force=args.force)
    print(f"Removed {args.node}.")
    return 0
