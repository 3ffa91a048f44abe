"""`plasmid top` and `status`: the whole cluster. A node gathers the figures; this draws them."""

import argparse
import contextlib
import curses
import http.client
import json
import os
import sys
import threading
import time
from collections.abc import Callable
from functools import partial

import plasmid
from plasmid import datasets
from plasmid.commands.common import node_parser, utf8
from plasmid.commands.top_screen import MEASURES, Line, View, draw, printable
from plasmid.errors import Error, InvalidArgument, NodeUnreachable

ANSWER_SECONDS = 15
REFRESH_SECONDS = 2
RATE_SECONDS = 1.1  # A node surveys the cluster once a second at most.
KEY_MILLISECONDS = 100
PRINTED_WIDTH = 100
KEYS = "q quit   s sort   ↑↓ choose a node   enter its details   esc back"
COLOURS = {
    "down": curses.COLOR_RED,
    "slow": curses.COLOR_YELLOW,
    "full": curses.COLOR_MAGENTA,
    "draining": curses.COLOR_CYAN,
    "level": curses.COLOR_BLUE,
}

Ask = Callable[[str], dict]  # From a node's name, or "" for the cluster, to its overview.


def status(argv: list[str]) -> int:
    parser = _parser(
        "status",
        "Prints once what `plasmid top` shows. Exits with 1 if a node or the catalog is down.",
    )
    parser.add_argument("--json", action="store_true", help="print JSON; with --node, all counters")
    args = parser.parse_args(argv)
    overview = _ask_with_rates(args)
    print(json.dumps(overview, indent=2) if args.json else _as_text(overview, args.sort))
    is_any_down = any(node["state"] == "down" for node in overview.get("nodes", [overview]))
    is_any_down = is_any_down or overview["stats"].get("catalog_away", 0) > 0
    return int(is_any_down or ("datasets_error" in overview and not args.node))


def top(argv: list[str]) -> int:
    args = _parser(
        "top",
        "Watches every member of the cluster: memory and who holds it, rates, what calls wait "
        "for, and the nodes that are down, slow or full. `plasmid status` prints the same once.",
    ).parse_args(argv)
    if sys.stdout.isatty():
        _check_terminal()
        ask = partial(_ask, args)
        curses.wrapper(_interact, _Feed(ask, args.node, ask(args.node)), View(args.sort))
    else:
        print(_as_text(_ask_with_rates(args), args.sort))
    return 0


def _check_terminal() -> None:
    try:
        curses.setupterm()
    except curses.error:
        raise InvalidArgument(
            f"TERM={os.environ.get('TERM', '')} is no terminal that this machine knows: "
            "try TERM=xterm, or use `plasmid status`"
        ) from None


def _parser(command: str, description: str) -> argparse.ArgumentParser:
    parser = node_parser(command, description)
    parser.add_argument("--http", metavar="HOST:PORT", help="ask a node's --http, not its socket")
    parser.add_argument(
        "--node", type=utf8, default="", metavar="NAME", help="show this one of the nodes"
    )
    parser.add_argument("--sort", choices=MEASURES, default="store", help="default: store")
    return parser


def _ask(args: argparse.Namespace, node: str) -> dict:
    if args.http:
        return _ask_http(args.http, node)
    with plasmid.connect(args.socket, timeout=ANSWER_SECONDS) as store:
        overview = store.overview(node, ANSWER_SECONDS)
        return overview | _datasets(store, node, overview)


def _ask_with_rates(args: argparse.Namespace) -> dict:
    overview = _ask(args, args.node)
    if overview["stats"] and "sent_bytes_per_second" not in overview["stats"]:
        time.sleep(RATE_SECONDS)
        overview = _ask(args, args.node)
    return overview


def _as_text(overview: dict, measure: str) -> str:
    lines = draw(overview, View(measure), PRINTED_WIDTH, height=sys.maxsize)
    return "\n".join(
        "\n" * (line[0][1] == "heading") + "".join(text for text, _ in line).rstrip()
        for line in lines
    )


def _datasets(store: plasmid.Store, node: str, overview: dict) -> dict:
    """These never go by way of --http, which has no password: paths often name patients."""
    if not overview["stats"] or not overview["stats"].get("datasets"):
        return {"datasets": []}
    gap = {}
    try:
        listed = datasets.ls(store, timeout=ANSWER_SECONDS)
    except (NodeUnreachable, plasmid.ObjectLost, plasmid.Timeout) as error:
        listed, gap = error.results or [], {"datasets_error": str(error)}
    shown = [each for each in listed if not node or node in each["primaries"] + each["cached"]]
    return {"datasets": shown, **gap}


def _ask_http(address: str, node: str) -> dict:
    try:
        host = address.removeprefix("http://").rstrip("/")
        with contextlib.closing(http.client.HTTPConnection(host, timeout=ANSWER_SECONDS)) as server:
            server.request("GET", f"/cluster/{node}")
            response = server.getresponse()
            body = response.read()
            if response.status != http.HTTPStatus.OK:
                raise InvalidArgument(f"{address} says: {printable(body[:200].decode().strip())}")
            return json.loads(body)
    except (OSError, ValueError, OverflowError, http.client.HTTPException) as error:
        why = printable(str(error))
        raise NodeUnreachable(f"cannot ask {address}, as a node's --http: {why}") from error


class _Feed:
    """Keeps `overview` fresh from a thread, so that keys work while nodes are silent."""

    def __init__(self, ask: Ask, node: str, overview: dict):
        self.overview, self.trouble = overview, ""
        self._ask, self._node, self._changed = ask, node, threading.Event()
        threading.Thread(target=self._follow, daemon=True).start()

    def show(self, node: str) -> None:
        self._node = node
        self._changed.set()

    def _follow(self) -> None:
        while True:
            self._changed.wait(REFRESH_SECONDS)
            self._changed.clear()
            try:
                self.overview, self.trouble = self._ask(self._node), ""
            except Error as error:
                self.trouble = f"Out of date: {error}"


def _interact(screen: curses.window, feed: _Feed, view: View) -> None:
    styles = _styles()
    with contextlib.suppress(curses.error):
        curses.curs_set(0)
    curses.set_escdelay(KEY_MILLISECONDS)
    screen.timeout(KEY_MILLISECONDS)
    drawn = None
    while (key := screen.getch()) != ord("q"):
        overview, trouble = feed.overview, feed.trouble
        _on_key(key, feed, view, overview.get("nodes", []))
        if key == curses.ERR and drawn == (overview, trouble):
            continue
        drawn = overview, trouble
        height, width = screen.getmaxyx()
        screen.erase()
        for row, line in enumerate(draw(overview, view, width, height - 1)[: height - 1]):
            _put(screen, row, line, styles)
        _put(screen, height - 1, [(trouble, "down") if trouble else (KEYS, "keys")], styles)


def _on_key(key: int, feed: _Feed, view: View, nodes: list[dict]) -> None:
    steps = {curses.KEY_DOWN: 1, curses.KEY_UP: -1, curses.KEY_NPAGE: 10, curses.KEY_PPAGE: -10}
    if key == ord("s"):
        names = list(MEASURES)
        view.measure = names[(names.index(view.measure) + 1) % len(names)]
    elif key in steps and nodes:
        view.row = 0 if view.row is None else max(0, min(view.row + steps[key], len(nodes) - 1))
    elif key == ord("\n") and nodes:
        feed.show(view.ranked(nodes)[min(view.row or 0, len(nodes) - 1)]["node"])
    elif key == ord("\x1b"):
        feed.show("")


def _styles() -> dict[str, int]:
    styles = {"heading": curses.A_REVERSE, "chosen": curses.A_REVERSE, "keys": curses.A_DIM}
    if curses.has_colors():
        curses.use_default_colors()
        for pair, (name, colour) in enumerate(COLOURS.items(), 1):
            curses.init_pair(pair, colour, -1)
            styles[name] = curses.color_pair(pair) | curses.A_BOLD
    return styles


def _put(screen: curses.window, row: int, line: Line, styles: dict[str, int]) -> None:
    column, width = 0, screen.getmaxyx()[1]
    for text, style in line:
        shown = (text.ljust(width) if style == "heading" else text)[: max(0, width - column)]
        with contextlib.suppress(
            curses.error
        ):  # For the last cell of the screen, once it is drawn.
            screen.addstr(row, column, shown, styles.get(style, 0))
        column += len(shown)
