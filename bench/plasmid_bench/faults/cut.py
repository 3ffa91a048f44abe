"""Cuts this host's node off, from inside the host, so that it works on a real machine too."""

import contextlib
import json
import socket
import subprocess
from collections.abc import Iterator

from plasmid_bench.report import BenchError

_IP_HEADER = 0xFFF00000  # SKF_NET_OFF
_SWALLOW = 4  # TC_ACT_STOLEN. Unlike a drop, it does not tell the local sender.
_PASS = 0xFFFFFFFF  # TC_ACT_UNSPEC
_HOOKS = {"cut": ("ingress", "egress"), "cut sending": ("egress",), "cut receiving": ("ingress",)}


def device_to(peer: str) -> str:
    """The network device that leads to this address."""
    return json.loads(_run("ip", "-json", "route", "get", peer))[0]["dev"]


class Cutter:
    """Swallows TCP to and from `port` on the device that leads to `peer`, and nothing else."""

    def __init__(self, peer: str, port: int) -> None:
        self._device = device_to(peer)
        if self._device == "lo":
            raise BenchError("hosts that share a loopback device cannot be cut: use --no-cuts")
        self._port = port
        _run("tc", "qdisc", "replace", "dev", self._device, "clsact")

    @contextlib.contextmanager
    def cut(self, kind: str) -> Iterator[None]:
        places = [f"dev {self._device} {hook} pref {self._port}" for hook in _HOOKS[kind]]
        _tc(f"filter add {place} protocol ip bpf da bytecode '{self._filter}'" for place in places)
        try:
            yield
        finally:
            _tc(f"filter del {place}" for place in places)

    @property
    def _filter(self) -> str:
        load_byte, load_short, jump_if_equal, give = 0x30, 0x28, 0x15, 0x06
        program = [
            (load_byte, 0, 0, _IP_HEADER + 9),
            (jump_if_equal, 0, 5, socket.IPPROTO_TCP),
            (load_short, 0, 0, _IP_HEADER + 20),  # The source port.
            (jump_if_equal, 2, 0, self._port),
            (load_short, 0, 0, _IP_HEADER + 22),  # The destination port.
            (jump_if_equal, 0, 1, self._port),
            (give, 0, 0, _SWALLOW),
            (give, 0, 0, _PASS),
        ]
        return ",".join([str(len(program)), *(" ".join(map(str, step)) for step in program)])


def _tc(commands: Iterator[str]) -> None:
    _run("tc", "-batch", "-", script="".join(f"{command}\n" for command in commands))


def _run(*command: str, script: str = "") -> str:
    done = subprocess.run(command, input=script, text=True, capture_output=True, check=False)
    if done.returncode != 0:
        raise BenchError(f"`{' '.join(command)}` failed: {done.stderr.strip()}")
    return done.stdout
