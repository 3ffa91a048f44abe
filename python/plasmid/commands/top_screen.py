"""What `plasmid top` and `status` draw: from an overview to lines that fit any terminal."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from plasmid._native import format_size

Span = tuple[str, str]  # Text, and its style: a node's state, "heading", "chosen" or "".
Line = list[Span]

MARKS = {"down": "X", "slow": "!", "full": "F", "draining": "d", "ok": ""}  # Gravest first.
LEVELS = "▁▂▃▄▅▆▇█"
# What nodes can be ranked by. Those without a full scale are drawn against the highest node.
MEASURES: dict[str, tuple[Callable[[dict], float], float | None]] = {
    "store": (lambda stats: stats["store_used_bytes"] / stats["store_capacity_bytes"], 1),
    "budget": (lambda stats: stats["inflight_bytes"] / stats["inflight_budget_bytes"], 1),
    "in": (lambda stats: stats.get("received_bytes_per_second", 0), None),
    "out": (lambda stats: stats.get("sent_bytes_per_second", 0), None),
    "queued": (lambda stats: stats["fetches"] + stats["queued_pushes"], None),
    "waiting": (lambda stats: stats["waiting_calls"], None),
}


@dataclass
class View:
    """What the user has chosen."""

    measure: str = "store"
    row: int | None = None  # Of ranked().

    def value(self, node: dict) -> float:
        return MEASURES[self.measure][0](node["stats"]) if node["stats"] else 0

    def rank(self, node: dict) -> tuple[int, float]:
        return list(MARKS).index(node["state"]), -self.value(node)

    def ranked(self, nodes: list[dict]) -> list[dict]:
        return sorted(nodes, key=self.rank)


def draw(overview: dict, view: View, width: int, height: int) -> list[Line]:
    """The overview is the cluster's or one node's. The tables share what height is left."""
    nodes = overview.get("nodes")
    lines = [_states(overview) if nodes else _state(overview), *_totals(overview["stats"])]
    if error := overview.get("datasets_error"):
        lines.append([(f"Datasets: {error}", "down")])
    tables = [
        _waits(overview["waits"], width),
        dataset_table(overview.get("datasets", []), width),
        _owners(overview["owners"], width),
        _pins(overview["pins"], width),
    ]
    tables = [table for table in tables if len(table) > 1]
    if nodes:
        racks = _by_rack(nodes)
        if len(racks) > 1:
            tables.insert(0, _racks(racks, view, width))
        else:
            lines += _map(nodes, view, _full_scale(nodes, view), width, max(1, height // 4))
        tables.insert(0, _nodes(view.ranked(nodes), view, width))
    shares = _share(height - len(lines), [len(table) for table in tables])
    for index, ((heading, *rows), share) in enumerate(zip(tables, shares, strict=True)):
        first = max(0, (view.row or 0) + 2 - share) if nodes and index == 0 else 0
        lines += [heading, *rows[first:]][:share]
    return [[(printable(text), style) for text, style in line] for line in lines]


def printable(text: str) -> str:
    """Any node, or whatever answers at --http, could otherwise command a terminal."""
    return "".join(letter if letter.isprintable() else "?" for letter in text)


def _share(lines: int, wanted: list[int]) -> list[int]:
    given = [0] * len(wanted)
    for _ in range(min(lines, sum(wanted))):
        short = [index for index, most in enumerate(wanted) if given[index] < most]
        given[min(short, key=lambda index: given[index] / (2 if index == 0 else 1))] += 1
    return given


def _rate(stats: dict, direction: str) -> str:
    rate = stats.get(f"{direction}_bytes_per_second")
    return "-" if rate is None else f"{format_size(rate)}/s"


def _percent(measure: str, stats: dict) -> str:
    return f"{MEASURES[measure][0](stats):.0%}"


def _process(item: dict) -> str:
    if item["pid"]:
        return f"{item['process']} ({item['pid']})"
    return item["process"] or f"owner {item.get('owner', '?')}"


def _states(cluster: dict) -> Line:
    count, states = len(cluster["nodes"]), cluster["states"]
    line = [(f"Nodes   {count - states['down']:,} of {count:,} up", "")]
    for state, mark in MARKS.items():
        if mark and states[state]:
            line.append((f"   {states[state]:,} {state} ({mark})", state))
    return line


def _state(node: dict) -> Line:
    note = f": {node['note']}" if node["note"] else ""
    rack = f", in rack {node['rack']}," if node["rack"] else ""
    return [(f"Node    {node['node']}{rack} is ", ""), (node["state"] + note, node["state"])]


def _totals(stats: dict) -> list[Line]:
    if not stats:
        return []
    size = {name: format_size(value) for name, value in stats.items()}
    texts = [
        f"Store   {_percent('store', stats)} of {size['store_capacity_bytes']}: "
        f"{size['store_pinned_bytes']} pinned, {size['store_evictable_bytes']} evictable, "
        f"{size['spilled_bytes']} spilled",
        f"Moving  {_rate(stats, 'received')} in, {_rate(stats, 'sent')} out; "
        f"{size['inflight_bytes']} in flight, {_percent('budget', stats)} of the budget",
        f"Queues  calls {stats['waiting_calls']:,}, fetches {stats['fetches']:,}, "
        f"pushes {stats['queued_pushes']:,}, for room {stats['waiting_for_room']:,}",
    ]
    if stats.get("datasets"):
        texts.insert(
            1, f"Files   {stats['datasets']:,} copies of datasets, {size['dataset_bytes']}"
        )
    if (oldest := stats.get("oldest_protocol")) != stats.get("newest_protocol"):
        texts.insert(0, f"Upgrade some process still has protocol {oldest}")
    away = f"{stats.get('catalog_away', 0):,} nodes cannot use it; their logs say why"
    catalog: list[Line] = [[("Catalog ", ""), (away, "down")]] if stats.get("catalog_away") else []
    return catalog + _lacks(stats) + [[(text, "")] for text in texts]


def _lacks(stats: dict) -> list[Line]:
    lost, short = stats.get("objects_lost", 0), stats.get("objects_short_of_copies", 0)
    text = f"{lost:,} lost, {short:,} short of copies"
    return [[("Objects ", ""), (text, "down" if lost else "slow")]] if lost or short else []


def _full_scale(nodes: list[dict], view: View) -> float:
    return MEASURES[view.measure][1] or max(1, *map(view.value, nodes))


def _map(nodes: list[dict], view: View, top: float, width: int, most_lines: int) -> list[Line]:
    """A character for each node, or for the worst of each few if they would not fit."""
    each = math.ceil(len(nodes) / (width * most_lines))
    cells = []
    for start in range(0, len(nodes), each):
        node = view.ranked(nodes[start : start + each])[0]
        level = LEVELS[min(int(view.value(node) / top * len(LEVELS)), len(LEVELS) - 1)]
        cells.append((MARKS[node["state"]] or level, node["state"].replace("ok", "level")))
    return [cells[start : start + width] for start in range(0, len(cells), width)]


def _table(headings: Sequence[str], rows: list[Sequence[str]], room: int) -> list[list[str]]:
    """Pads the cells. Headings that begin with > are of numbers."""
    from tabulate import DataRow, TableFormat, tabulate  # It doubles a command's start.

    # Marks the edges of cells, so that the table can be taken apart and each cell given its style.
    edges = DataRow("\0", "\0", "\0")
    marked = TableFormat(None, None, None, None, edges, edges, padding=0, with_header_hide=None)
    names = [heading.lstrip(">") for heading in headings]
    sides = ["right" if heading.startswith(">") else "left" for heading in headings]
    cells = [list(map(printable, row)) for row in (names, *rows)]
    lines = tabulate(cells, tablefmt=marked, colalign=sides, disable_numparse=True).split("\n")
    padded = [line.split("\0")[1:-1] for line in lines]
    gap = "  " if sum(map(len, padded[0])) + 2 * len(names) <= room else " "
    return [[cell + gap for cell in row] for row in padded]


def _plain_table(headings: Sequence[str], rows: list[Sequence[str]], width: int) -> list[Line]:
    heading, *padded = _table(headings, rows, width)
    return [[("".join(heading), "heading")], *([("".join(row), "")] for row in padded)]


def _by_rack(nodes: list[dict]) -> dict[str, list[dict]]:
    racks: dict[str, list[dict]] = {}
    for node in nodes:
        racks.setdefault(node["rack"] or "unknown", []).append(node)
    return racks


def _racks(racks: dict[str, list[dict]], view: View, width: int) -> list[Line]:
    """A line for each, with its part of the map. They are ranked by their worst nodes."""

    def row(name: str) -> list[str]:
        stats: Counter[str] = Counter()
        for node in racks[name]:
            stats.update(node["stats"])
        up = sum(node["state"] != "down" for node in racks[name])
        figures = ["-"] * 3
        if stats["store_capacity_bytes"]:
            figures = [
                _percent("store", stats),
                *(_rate(stats, way) for way in ("received", "sent")),
            ]
        return [name, f"{up}/{len(racks[name])}", *figures]

    names = sorted(racks, key=lambda name: (min(map(view.rank, racks[name])), name))
    heading, *rows = _table(["RACK", ">UP", ">STORE", ">IN", ">OUT"], list(map(row, names)), width)
    top = _full_scale([node for nodes in racks.values() for node in nodes], view)
    room = max(1, width - len("".join(heading)))
    lines = [[("".join(heading) + "NODES", "heading")]]
    for name, cells in zip(names, rows, strict=True):
        lines.append([("".join(cells), ""), *_map(racks[name], view, top, room, most_lines=1)[0]])
    return lines


def _nodes(nodes: list[dict], view: View, width: int) -> list[Line]:
    def figures(stats: dict) -> list[str]:
        counts = (f"{MEASURES[name][0](stats):,}" for name in ("queued", "waiting"))
        shares = (_percent(name, stats) for name in ("store", "budget"))
        return [*shares, _rate(stats, "received"), _rate(stats, "sent"), *counts]

    headings = [f">{name.upper()}{'▼' * (name == view.measure)}" for name in MEASURES]
    blank = [""] * len(MEASURES)
    heading, *rows = _table(
        ["NODE", "STATE", *headings],
        [[n["node"], n["state"], *(blank if n["note"] else figures(n["stats"]))] for n in nodes],
        width,
    )
    lines = [[("".join(heading), "heading")]]
    for index, (node, (name, state, *rest)) in enumerate(zip(nodes, rows, strict=True)):
        style = "chosen" if index == view.row else ""
        lines.append([(name, style), (state, node["state"]), (node["note"] or "".join(rest), "")])
    return lines


def _waits(waits: list[dict], width: int) -> list[Line]:
    def row(wait: dict) -> list[str]:
        call = wait["call"] + (f" of {wait['objects']:,}" if wait["objects"] > 1 else "")
        return [f"{wait['seconds']:.1f} s", wait["waits_for"], wait["node"], _process(wait), call]

    return _plain_table([">WAITING", "FOR", "ON", "PROCESS", "CALL"], list(map(row, waits)), width)


def dataset_table(datasets: list[dict], width: int) -> list[Line]:
    def row(dataset: dict) -> list[str]:
        kept = f"{len(dataset['primaries'])} of {dataset['wanted_copies']}"
        return [
            dataset["label"] or dataset["path"],
            format_size(dataset["size"]),
            dataset["user"],
            f"{dataset['copies']:,}",
            kept if dataset["name"] else "cache",
            _ago(dataset["idle_seconds"]),
            dataset["name"] or "",
        ]

    headings = ["DATASET", ">SIZE", "USER", ">COPIES", "KEPT", "LAST USE", "NAME"]
    return _plain_table(headings, list(map(row, datasets)), width)


def _ago(seconds: float) -> str:
    for unit, length in (("d", 86400), ("h", 3600), ("min", 60), ("s", 1)):
        if seconds >= length:
            return f"{seconds // length:.0f} {unit} ago"
    return "now"


def _owners(owners: list[dict], width: int) -> list[Line]:
    def row(owner: dict) -> list[str]:
        sizes = (format_size(owner[name]) for name in ("primary_bytes", "cache_bytes"))
        counts = (f"{owner[name]:,}" for name in ("objects", "nodes"))
        return [_process(owner), owner["owner_node"] or "-", *sizes, *counts]

    headings = ["MEMORY OWNED BY", "ON", ">PRIMARY", ">CACHE", ">COPIES", ">NODES"]
    return _plain_table(headings, list(map(row, owners)), width)


def _pins(pins: list[dict], width: int) -> list[Line]:
    def row(pin: dict) -> list[str]:
        sizes = (format_size(pin[name]) for name in ("view_bytes", "draft_bytes"))
        return [_process(pin), pin["node"], *sizes]

    return _plain_table(
        ["MEMORY PINNED BY", "ON", ">VIEWS", ">DRAFTS"], list(map(row, pins)), width
    )
