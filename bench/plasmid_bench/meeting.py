"""Keeps the hosts of a benchmark in step. Every host has one TCP connection, to rank 0.

All hosts run the same program. At each of its steps they hand in a value, and rank 0 answers once
it has them all. Only data travels, as lines of JSON: nothing that is received says what to run.
"""

import contextlib
import functools
import json
import secrets
import selectors
import socket
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from plasmid_bench.hosts import Hosts
from plasmid_bench.network import allow_many_descriptors
from plasmid_bench.report import BenchError, progress

_LONGEST_LINE = 1 << 24
_KEEPALIVE_SECONDS = 10
_SILENT_SECONDS = 90  # After this, a host that is off or cut off counts as gone.
_MORE_FAILURES_SECONDS = 1  # One failure causes others, which may overtake it.
_VERDICT_SECONDS = 10  # What rank 0 is allowed beyond its own patience.
_CLOCK_PROBES = 5
_SHOWN = 5

Decide = Callable[[list[Any]], Any]


class _Verdict(BenchError):
    """Why the benchmark ends, as rank 0 tells every host."""


class _Line:
    """A connection that carries JSON objects."""

    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self._unread = b""
        connection.settimeout(_SILENT_SECONDS)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in [
            (socket.TCP_NODELAY, 1),
            (socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS),
            (socket.TCP_KEEPINTVL, _KEEPALIVE_SECONDS),
            (socket.TCP_USER_TIMEOUT, _SILENT_SECONDS * 1000),
        ]:
            connection.setsockopt(socket.IPPROTO_TCP, option, value)

    def send(self, **message: object) -> None:
        with contextlib.suppress(OSError):  # receive() will say that it is broken.
            self.socket.sendall(json.dumps(message).encode() + b"\n")

    def receive(self) -> list[dict] | None:
        """The messages that have come, or None if the connection is broken or talks nonsense."""
        with contextlib.suppress(OSError, ValueError, RecursionError):
            data = self.socket.recv(1 << 16)
            *lines, self._unread = (self._unread + data).split(b"\n")
            messages = [json.loads(line) for line in lines]
            sound = all(isinstance(message, dict) for message in messages)
            if data and sound and len(self._unread) < _LONGEST_LINE:
                return messages
        return None


class Meeting:
    """One host's side. Every wait ends with a BenchError if any host fails or is too late."""

    def __init__(self, hosts: Hosts, patience: float) -> None:
        self.hosts = hosts
        self._patience = patience
        self._selector = selectors.DefaultSelector()

    def close(self) -> None:
        """Leaves the meeting."""
        for key in list(self._selector.get_map().values()):
            key.fileobj.close()
        self._selector.close()

    def step(self, name: str, value: object = None, decide: Decide = lambda _: None) -> Any:
        """Waits for all hosts. Returns what rank 0 makes of their values, in the order of ranks."""
        raise NotImplementedError

    def stand_by(self, until: str) -> Any:
        """Hands in None at each step, up to the one of that name. Not for rank 0."""
        raise NotImplementedError

    def clock_offset(self) -> tuple[float, float]:
        """What turns rank 0's monotonic clock into this host's, and its largest possible error."""
        raise NotImplementedError

    def _fail(self, reason: str) -> None:
        raise NotImplementedError

    @contextlib.contextmanager
    def sharing_failures(self) -> Iterator[None]:
        """Tells all hosts of an error in the block, before clean-up can fail them in other ways."""
        try:
            yield
        except _Verdict:
            raise
        except Exception as error:
            self._fail(str(error) or repr(error))
            raise

    @contextlib.contextmanager
    def watching(self, source: object, react: Callable[[], object]) -> Iterator[None]:
        """During waits in the block, calls `react` whenever the file or descriptor is readable."""
        self._selector.register(source, selectors.EVENT_READ, react)
        try:
            yield
        finally:
            self._selector.unregister(source)

    def wait_for(self, source: object, what: str) -> None:
        """Waits until a file of this host's own is readable, and listens to the others too."""
        ready = []
        with self.watching(source, lambda: ready.append(True)):
            if not self._attend(lambda: ready, self._patience):
                raise BenchError(f"{what} took more than {self._patience:g} s")

    def _attend(self, done: Callable[[], object], seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not done():
            left = deadline - time.monotonic()
            events = self._selector.select(max(0, left))
            for key, _ in events:
                key.data()
            if left <= 0:
                return bool(done())
        return True


def join(hosts: Hosts, patience: float) -> Meeting:
    """Opens the meeting, or waits for rank 0 to."""
    allow_many_descriptors()
    progress(f"{hosts.describe(hosts.rank)} of {len(hosts.names):,} waits for the others")
    return (_Guest if hosts.rank else _Chair)(hosts, patience)


class _Chair(Meeting):
    def __init__(self, hosts: Hosts, patience: float) -> None:
        super().__init__(hosts, patience)
        self._guests: dict[int, _Line] = {}
        self._values: dict[int, object] = {}
        self._failures: dict[int, str] = {}
        self._gone: set[int] = set()
        self._listener = hosts.listen()
        self._selector.register(self._listener, selectors.EVENT_READ, self._accept)

    def step(self, name: str, value: object = None, decide: Decide = lambda _: None) -> Any:
        ranks = range(len(self.hosts.names))
        self._values[0] = value
        if not self._attend(lambda: len(self._values) == len(ranks), self._patience):
            late = (rank for rank in ranks if rank not in self._values)
            self._end(f"{self._list(late)} did not finish {name} within {self._patience:g} s")
        answer = decide([self._values.pop(rank) for rank in ranks])
        for line in self._guests.values():
            line.send(answer=answer, step=name)
        return answer

    def clock_offset(self) -> tuple[float, float]:
        return 0, 0

    def _attend(self, done: Callable[[], object], seconds: float) -> bool:
        in_time = super()._attend(lambda: self._gone or self._failures or done(), seconds)
        if self._gone or self._failures:
            self._end_after_failure()
        return in_time

    def _fail(self, reason: str) -> None:
        self._failures[0] = reason
        self._end_after_failure()

    def _end_after_failure(self) -> None:
        with contextlib.suppress(BenchError):  # A watcher's; there is a reason to end already.
            super()._attend(lambda: False, _MORE_FAILURES_SECONDS)
        lines = [f"lost touch with {self._list(self._gone)}"] if self._gone else []
        failures = list(self._failures.items())
        lines += [f"{self.hosts.describe(rank)}: {why}" for rank, why in failures[:_SHOWN]]
        if others := [rank for rank, _ in failures[_SHOWN:]]:
            lines.append(f"{self._list(others)} failed too")
        self._end("\n".join(lines))

    def _end(self, verdict: str) -> None:
        for line in self._guests.values():
            line.send(verdict=verdict)
        raise _Verdict(verdict)

    def _list(self, ranks: Iterable[int]) -> str:
        ranks = sorted(ranks)
        more = f" and {len(ranks) - _SHOWN} more" if len(ranks) > _SHOWN else ""
        return ", ".join(map(self.hosts.describe, ranks[:_SHOWN])) + more

    def _accept(self) -> None:
        line, challenge = _Line(self._listener.accept()[0]), secrets.token_hex(16)
        line.send(challenge=challenge)
        admit = functools.partial(self._admit, line, challenge)
        self._selector.register(line.socket, selectors.EVENT_READ, admit)

    def _admit(self, line: _Line, challenge: str) -> None:
        messages = line.receive()
        if messages == []:
            return
        rank, proof = (messages[0].get(key) if messages else None for key in ("rank", "proof"))
        if not secrets.compare_digest(ascii(proof), ascii(self.hosts.proof(challenge, rank))):
            line.send(verdict="rank 0 has another secret or another list of hosts")
            self._drop(line)
        elif rank in self._guests:
            line.send(verdict=f"another host has rank {rank} already")
            self._drop(line)
        else:
            self._guests[rank] = line
            line.send(answer=None)
            hear = functools.partial(self._hear, rank)
            self._selector.modify(line.socket, selectors.EVENT_READ, hear)

    def _hear(self, rank: int) -> None:
        line = self._guests[rank]
        messages = line.receive()
        if messages is None:
            self._drop(line)
            self._gone |= {rank} - self._failures.keys()
        for message in messages or []:
            if "failure" in message:
                self._failures[rank] = message["failure"]
            elif "value" in message:
                self._values[rank] = message["value"]
            else:
                line.send(answer=time.monotonic())

    def _drop(self, line: _Line) -> None:
        self._selector.unregister(line.socket)
        line.socket.close()


class _Guest(Meeting):
    def __init__(self, hosts: Hosts, patience: float) -> None:
        super().__init__(hosts, patience + _VERDICT_SECONDS)
        self._answers: list[object] = []
        self._last_step = None
        self._line = _Line(hosts.connect(0, patience))
        self._selector.register(self._line.socket, selectors.EVENT_READ, self._hear)
        self._answer("the greeting")

    def step(self, name: str, value: object = None, decide: Decide = lambda _: None) -> Any:
        self._line.send(value=value)
        return self._answer(name)

    def stand_by(self, until: str) -> Any:
        while True:
            answer = self.step(until)
            if self._last_step == until:
                return answer

    def clock_offset(self) -> tuple[float, float]:
        probes = []
        for _ in range(_CLOCK_PROBES):
            asked = time.monotonic()
            self._line.send(clock=None)
            theirs = self._answer("the reading of its clock")
            error = (time.monotonic() - asked) / 2
            probes.append((asked + error - theirs, error))
        return min(probes, key=lambda probe: probe[1])

    def _fail(self, reason: str) -> None:
        self._line.send(failure=reason)
        try:
            self._attend(lambda: False, _VERDICT_SECONDS)
        except _Verdict as verdict:  # The error here may be a mere consequence.
            here = "" if reason in str(verdict) else f"\nhere: {reason}"
            raise _Verdict(f"{verdict}{here}") from None

    def _answer(self, name: str) -> Any:
        # Twice, for rank 0 may begin to wait for the others only when its own part is done.
        if not self._attend(lambda: self._answers, 2 * self._patience):
            raise _Verdict(f"{self.hosts.describe(0)} did not finish {name} in time")
        return self._answers.pop(0)

    def _hear(self) -> None:
        messages = self._line.receive()
        if messages is None:
            raise _Verdict(f"lost touch with {self.hosts.describe(0)}")
        for message in messages:
            if "verdict" in message:
                raise _Verdict(message["verdict"])
            if "challenge" in message:
                rank = self.hosts.rank
                self._line.send(rank=rank, proof=self.hosts.proof(message["challenge"], rank))
            else:
                self._answers.append(message["answer"])
                self._last_step = message.get("step")
