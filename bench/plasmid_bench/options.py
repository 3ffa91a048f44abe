"""Parsers for the values of command-line options."""

import argparse
import re
from collections.abc import Callable

from plasmid import Error, _native

_RATE_UNITS = {"mbit": 1e6, "gbit": 1e9}


def _as_a_node_would(parse: Callable[[str], float], text: str) -> float:
    try:
        value = parse(text)
    except Error as error:
        raise argparse.ArgumentTypeError(str(error)) from None
    if value == 0:
        raise argparse.ArgumentTypeError(f"expected more than nothing, not {text!r}")
    return value


def size(text: str) -> int:
    """Bytes."""
    return int(_as_a_node_would(_native.parse_size, text))


def seconds(text: str) -> float:
    """A length of time."""
    return _as_a_node_would(_native.parse_duration, text)


def rate(text: str) -> float:
    """Bits a second, or 0 for no cap."""
    if text == "none":
        return 0
    if not (match := re.fullmatch(r"(.*?) ?([mg]bit)(?:/s)?", text.lower())):
        raise argparse.ArgumentTypeError(f"expected 100Mbit, 25Gbit or none, not {text!r}")
    return factor(match[1]) * _RATE_UNITS[match[2]]


def factor(text: str) -> float:
    """A number above zero."""
    if not re.fullmatch(r"\d+(\.\d+)?", text) or float(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a number above zero, not {text!r}")
    return float(text)


def fraction(text: str) -> float:
    """A number between zero and one."""
    if factor(text) >= 1:
        raise argparse.ArgumentTypeError(f"expected a fraction below 1, not {text!r}")
    return factor(text)


def at_least(least: int) -> Callable[[str], int]:
    """A parser of whole numbers from `least` up."""

    def parse(text: str) -> int:
        if not text.isdecimal() or int(text) < least:
            raise argparse.ArgumentTypeError(f"expected a whole number from {least}, not {text!r}")
        return int(text)

    return parse
