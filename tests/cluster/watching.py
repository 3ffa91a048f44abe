"""Helpers for the tests of what operators see."""

import contextlib
import http.client
import json
import shlex
import subprocess
from collections.abc import Iterator
from pathlib import Path

from support import PATIENCE_SECONDS, wait_until


def events(log: Path) -> list[dict[str, str]]:
    """Fails on any line that is not key=value pairs."""
    lines = log.read_text().splitlines()
    return [dict(pair.split("=", 1) for pair in shlex.split(line)) for line in lines]


def http_address(node) -> str:
    """For a node that was given port 0."""
    return wait_until(lambda: events(node.log), "the node says that it is ready")[0]["http"]


def request(address: str, path: str, method: str = "GET") -> tuple[int, str]:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE_SECONDS)) as to:
        to.request(method, path)
        response = to.getresponse()
        return response.status, response.read().decode()


def get(address: str, path: str) -> str:
    status, text = request(address, path)
    assert status == 200, text
    return text


def get_json(address: str, path: str):
    return json.loads(get(address, path))


@contextlib.contextmanager
def running(*command: object, **options) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield process
        finally:
            process.terminate()
