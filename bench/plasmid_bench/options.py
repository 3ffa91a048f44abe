"""Parsers for the values of command-line options."""

import argparse
import re
from collections.abc import Callable, Mapping

_SIZE_UNITS = {"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9}
_SIZE_UNITS |= {"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30}
_RATE_UNITS = {"mbit": 1e6, "gbit": 1e9}


def _quantity(text: str, units: Mapping[str, float], example: str) -> float:
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?([a-z]*)(?:/s)?", text.lower())
    if not match or match[2] not in units or float(match[1]) == 0:
        raise argparse.ArgumentTypeError(f"expected something like {example}, not {text!r}")
    return float(match[1]) * units[match[2]]


def size(text: str) -> int:
    """Bytes."""
    return round(_quantity(text, _SIZE_UNITS, "48MB or 16MiB"))


def rate(text: str) -> float:
    """Bits a second, or 0 for no cap."""
    return 0 if text == "none" else _quantity(text, _RATE_UNITS, "100Mbit, 25Gbit or none")


def seconds(text: str) -> float:
    """A length of time."""
    return _quantity(text, {"s": 1, "ms": 1e-3}, "2s or 50ms")


def factor(text: str) -> float:
    """A number above zero."""
    return _quantity(text, {"": 1}, "0.5")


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
