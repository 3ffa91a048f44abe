"""What each link and each node did during a run, step by step. It shows what the run waited for."""

import contextlib
import itertools
import time
from collections.abc import Sequence
from typing import Self

import numpy as np

from plasmid_bench import machine
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import print_table

_STEP_SECONDS = 0.05
_MOST_ROWS = 20
_MOST_COLUMNS = 7  # With more nodes, neighbours in the order of their numbers share a column.


class Timeline(contextlib.ExitStack):
    """Takes samples while its block runs, if it `is_wanted`. Set `start` when the clock starts."""

    def __init__(self, network: Network | Loopback, pids: Sequence[int], is_wanted: bool) -> None:
        super().__init__()
        self.start = 0.0
        self._network, self._pids, self._is_wanted = network, pids, is_wanted
        self._sampler = machine.Sampler(self._read, _STEP_SECONDS)

    def __enter__(self) -> Self:
        if self._is_wanted:
            self.enter_context(self._sampler)
        return self

    def _read(self) -> tuple[float, float, np.ndarray]:
        nodes = np.zeros((len(self._pids), 3))
        moment = time.monotonic()
        if isinstance(self._network, Network):
            nodes[:, :2] = np.array(self._network.traffic()[: len(nodes)]) * 8e-9
        for node, pid in enumerate(self._pids):
            with contextlib.suppress(OSError):  # A fault may have ended it.
                nodes[node, 2] = machine.cpu_seconds([pid])
        return moment, machine.busy_seconds(), nodes

    def print(self) -> None:
        """Prints a row for each step."""
        samples = self._sampler.samples
        samples = samples[max(sum(moment <= self.start for moment, *_ in samples) - 1, 0) :]
        if len(samples) < 2:
            return
        samples = [*samples[: -1 : -(-len(samples) // _MOST_ROWS)], samples[-1]]
        groups = np.array_split(np.arange(len(self._pids)), min(len(self._pids), _MOST_COLUMNS))
        rows = []
        for (then, was_busy, before), (now, busy, after) in itertools.pairwise(samples):
            seconds = now - max(then, self.start)
            row = {"until, s": now - self.start, "busy cores": (busy - was_busy) / seconds}
            for group in groups:
                sent, received, cores = (after - before)[group].mean(axis=0) / seconds
                name = "-".join(map(str, sorted({group[0], group[-1]})))
                digits = 0 if max(sent, received) >= 1 else 2
                row[f"node {name}"] = f"{sent:.{digits}f}/{received:.{digits}f} {cores:.1f}"
            rows.append(row)
        print_table("For each node: Gbit/s sent/received, and cores", rows)
