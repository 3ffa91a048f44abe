"""`plasmid status`: what each node holds and moves."""

import argparse
import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plasmid import layout
from plasmid._native import Store, format_size
from plasmid.errors import Error

ANSWER_SECONDS = 5
NODES_AT_ONCE = 32
COLUMNS = {
    "OBJECTS": "objects",
    "USED": "store_used_bytes",
    "STORE": "store_capacity_bytes",
    "IN FLIGHT": "inflight_bytes",
    "SENT": "sent_bytes",
    "RECEIVED": "received_bytes",
}


def status(argv: list[str]) -> int:
    parser = argparse.ArgumentParser(
        "plasmid status",
        description="Shows every node of the cluster of `plasmid up`, or the one node at --socket. "
        "Exits with 1 if any does not answer.",
    )
    parser.add_argument(
        "--socket",
        default=os.environ.get("PLASMID_SOCKET"),
        metavar="PATH",
        help="a node's socket; default: $PLASMID_SOCKET",
    )
    parser.add_argument("--json", action="store_true", help="print every counter, as JSON")
    args = parser.parse_args(argv)

    nodes = [(args.socket, None)] if args.socket else _nodes_of_up()
    with ThreadPoolExecutor(NODES_AT_ONCE) as pool:
        reports = list(pool.map(lambda node: _report(*node), nodes))
    print(json.dumps({"nodes": reports}, indent=2) if args.json else _table(reports))
    return 0 if all(report["up"] for report in reports) else 1


def _nodes_of_up() -> list[tuple[str, str]]:
    directory = Path(layout.default_socket()).parent
    names = (directory / "peers").read_text().split()
    return [(layout.socket_path(directory, index), name) for index, name in enumerate(names)]


def _report(socket: str, name: str | None) -> dict:
    try:
        with Store(socket, ANSWER_SECONDS) as store:
            stats = store.stats(ANSWER_SECONDS)
            return {"node": store.node, "socket": socket, "up": True, "stats": stats}
    except Error as error:
        return {"node": name, "socket": socket, "up": False, "error": str(error)}


def _table(reports: list[dict]) -> str:
    answered = {report["node"]: report["stats"] for report in reports if report["up"]}
    rows = [_row(name, stats) for name, stats in answered.items()]
    if len(reports) > 1:
        total = {key: sum(stats[key] for stats in answered.values()) for key in COLUMNS.values()}
        rows.append(_row(f"{len(answered):,} of {len(reports):,} up", total))
    lines = _aligned([["NODE", *COLUMNS], *rows]) if rows else []
    for report in reports:
        if not report["up"]:
            lines.append(f"{report['node'] or 'The node'} is down: {report['error']}")
    return "\n".join(lines)


def _row(label: str, stats: dict[str, int]) -> list[str]:
    def show(key: str) -> str:
        return format_size(stats[key]) if key.endswith("_bytes") else f"{stats[key]:,}"

    return [label, *map(show, COLUMNS.values())]


def _aligned(rows: list[list[str]]) -> list[str]:
    first, *rest = (max(map(len, column)) for column in zip(*rows, strict=True))
    return ["  ".join([row[0].ljust(first), *map(str.rjust, row[1:], rest)]) for row in rows]
