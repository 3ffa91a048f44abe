"""Processes that write an output of `plasmid run`, though its command did not start them.

The usual one is a later stage of its pipe. Only a process's parent learns whether it succeeded, so
such an output is refused, and if possible before the command has run.
"""

import contextlib
import itertools
import os
import stat
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, NoReturn

from plasmid.commands.outputs import link_targets, times_under
from plasmid.commands.supervise import parent_of, processes, program_of
from plasmid.errors import InvalidArgument

STAGE_SECONDS = 3  # For a stage to finish once its input has ended.
# These open no file for writing once they have begun to read.
FILTERS = {"cat", "cut", "grep", "gzip", "head", "less", "logger", "tail", "tee", "tr", "ts", "wc"}


class Descriptor(NamedTuple):
    process: int
    number: int
    target: str  # A path, or a name such as pipe:[12].
    writes: bool


class Writers:
    """Made before the command starts. It and check() raise InvalidArgument if they find one."""

    def __init__(self, outputs: list[str]) -> None:
        self._outputs = outputs
        self._before = list(map(times_under, outputs))
        self._callers = {process := os.getpid()}
        while process := parent_of(process):
            self._callers.add(process)
        self._stages: set[int] = set()
        self._at_end: list[dict[str, tuple[int, int]]] = []
        if pipes := _pipes_written(_descriptors([os.getpid()])):
            held = _descriptors(processes())
            self._add_stages(held, pipes)
            self._refuse_writers(held, self._stages)
            self._refuse_named([], self._stages)

    def untouched(self) -> list[str]:
        """The outputs that are just as they were before the command."""
        pairs = zip(self._outputs, self._before, strict=True)
        return [output for output, times in pairs if times and times == times_under(output)]

    def end_pipes(self, names: str | None) -> None:
        """Lets the stages see the end of their input, unless the `names` are yet to go there."""
        own = _descriptors([os.getpid()])
        if pipes := _pipes_written(own):
            self._add_stages(_descriptors(processes()), pipes)
        if self._stages:
            self._at_end = list(map(times_under, self._outputs))
        for number in (it.number for it in own if it.target in pipes and it.number != 2):
            has_names = names and os.path.exists(names) and os.path.samefile(names, number)
            if os.get_inheritable(number) and not has_names:
                with open(os.devnull, "wb") as nowhere:
                    os.dup2(nowhere.fileno(), number)

    def check(self) -> None:
        """A stage such as `samtools sort -o FILE` opens its file only once its input has ended."""
        held = _descriptors(processes())
        self._refuse_writers(held, {it.process for it in held} - self._callers - {os.getpid()})
        self._refuse_named(self.untouched() if self._stages else [], self._stages)
        unended = {it.target for it in held if it.writes and it.process not in self._stages}
        ending = self._stages - _readers([it for it in held if it.process in self._stages], unended)
        give_up = time.monotonic() + STAGE_SECONDS
        while (ending := set(filter(_is_alive, ending))) and time.monotonic() < give_up:
            time.sleep(0.02)
        for output, times in zip(self._outputs, self._at_end, strict=False):
            if times != times_under(output):
                _refuse(f"{output} was still written after the command's end")
        late = ending | set(filter(_may_open_files, self._stages))  # Another may hold their pipe.
        self._refuse_named(self._outputs, ending)
        self._refuse_named(list(filter(os.path.isdir, self._outputs)), late)
        for output in self.untouched() if late else ():
            _refuse(f"the command did not write {output}, and pid {min(late)} still may")

    def _add_stages(self, held: list[Descriptor], pipes: set[str]) -> None:
        pipes = pipes | _pipes_written(it for it in held if it.process in self._stages)
        self._stages |= _readers([it for it in held if it.process not in self._callers], pipes)

    def _refuse_writers(self, held: list[Descriptor], suspects: set[int]) -> None:
        """A caller may have opened a file for this run, as with `>FILE`, and others inherit it."""
        places = set().union(*map(link_targets, self._outputs))
        prefixes = tuple(f"{place}/" for place in places)
        files = [it for it in held if it.writes and f"{it.target}/".startswith(prefixes)]
        given = {it.target for it in files if it.process in self._callers}
        for it in files:
            is_inherited = it.target in given and not (
                it.process in self._stages and it.number == 1
            )
            if it.process in suspects and not is_inherited and os.path.isfile(it.target):
                _refuse(f"pid {it.process} writes {it.target}")

    def _refuse_named(self, undone: list[str], stages: set[int]) -> None:
        """A word may be no path at all, so it counts only after -o, or for an `undone` output."""
        own_words = set(map(_words_of, self._callers))  # A subshell has its script's.
        for process in (it for it in stages if _words_of(it) not in own_words):
            for option, place in _paths_named_by(process):
                outputs = self._outputs if option == "-o" or option.startswith("--out") else undone
                if place in map(os.path.realpath, outputs):
                    _refuse(f"pid {process} reads this run's pipe, and may write {place}")


def _refuse(why: str) -> NoReturn:
    raise InvalidArgument(
        f"no output is saved, since {why}. Run all that writes an output inside the command, "
        """as in: bash -o pipefail -c 'tool | gzip >"$OUT"'"""
    )


def _descriptors(of: list[int]) -> list[Descriptor]:
    found = []
    for process in of:
        with contextlib.suppress(OSError):
            for number in os.listdir(f"/proc/{process}/fd"):
                with contextlib.suppress(OSError):
                    target = os.readlink(entry := f"/proc/{process}/fd/{number}")
                    if target.startswith(("/", "pipe:")):
                        writes = bool(os.lstat(entry).st_mode & stat.S_IWUSR)
                        found.append(Descriptor(process, int(number), target, writes))
    return found


def _pipes_written(held: Iterable[Descriptor]) -> set[str]:
    """Of this process, only those that it was given."""
    pipes = set()
    for it in held:
        with contextlib.suppress(OSError):
            is_given = it.process != os.getpid() or os.get_inheritable(it.number)
            if it.writes and is_given and Path(f"/proc/{it.process}/fd/{it.number}").is_fifo():
                pipes.add(it.target)
    return pipes


def _readers(held: list[Descriptor], pipes: set[str]) -> set[int]:
    """Those whose standard input is one of `pipes`, or is written by another such reader."""
    found: set[int] = set()
    while new := {it.process for it in held if it.number == 0 and it.target in pipes} - found:
        found |= new
        pipes = _pipes_written(it for it in held if it.process in new)
    return found


def _is_alive(process: int) -> bool:
    return os.path.exists(f"/proc/{process}/cwd")  # A zombie has none.


def _may_open_files(process: int) -> bool:
    return _is_alive(process) and program_of(process) not in FILTERS


def _words_of(process: int) -> tuple[str, ...]:
    try:
        return tuple(os.fsdecode(Path(f"/proc/{process}/cmdline").read_bytes()).split("\0"))
    except OSError:
        return ()


def _paths_named_by(process: int) -> list[tuple[str, str]]:
    """Each with the word before it."""
    parts = (word.rsplit("=", 1) if word.startswith("-") else [word] for word in _words_of(process))
    words = list(filter(None, itertools.chain.from_iterable(parts)))
    try:
        directory = os.readlink(f"/proc/{process}/cwd")
    except OSError:
        return []
    pairs = itertools.pairwise(words)
    return [(before, os.path.realpath(os.path.join(directory, name))) for before, name in pairs]
