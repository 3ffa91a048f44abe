"""The calls of a Store that are written in Python. The rest are in python/bindings/store.cc."""

import contextlib
import os
from collections.abc import Iterable
from typing import Any

from plasmid import _native, values
from plasmid._native import Ref
from plasmid.errors import InvalidArgument, NodeUnreachable
from plasmid.jobs import Job, label_text, quota_bytes, to_jobs
from plasmid.shuffles import Partition, Piece, Shuffle, batches, countdown, name_text, node_list


class Store(_native.Store):
    __doc__ = _native.Store.__doc__
    __module__ = "plasmid"

    def __init__(
        self, socket_path: str, timeout: float | None = None, *, reconnect: bool = True
    ) -> None:
        try:
            str(socket_path).encode()
        except UnicodeEncodeError:
            raise InvalidArgument(f"the socket's path is not UTF-8: {socket_path!r}") from None
        super().__init__(socket_path, timeout, reconnect=reconnect)
        self._opened = os.getpid(), os.path.abspath(socket_path)

    def _end_job_anew(self, job: Job) -> None:
        """A job outlasts its node. So if that has restarted, a new connection ends the job."""
        pid, path = self._opened
        if pid == os.getpid():  # A forked child must not end its parent's.
            harmless = () if job.detached else (NodeUnreachable,)  # A detached job never expires.
            # A cluster of one is another after its restart, and has taken the job with it.
            with contextlib.suppress(InvalidArgument, *harmless), Store(path) as store:
                store.end_job(job)

    # JobOptions in plasmid/options.h says why `detached` is off, and when to turn it on.
    def job(
        self,
        label: str,
        timeout: float | None = None,
        *,
        copies: int | None = None,
        quota: int | str | None = None,
        detached: bool = False,
    ) -> Job:
        """Makes a job. What any worker puts with `job=` outlives that worker and its node.

        The job ends on leaving `with`, at end_job, or with this connection unless it is `detached`.
        `copies` defaults to 2, or to 1 until there is a second node. `quota` is for each node.
        """
        fields = _native.make_job(
            self, label_text(label), copies, quota_bytes(quota), detached, timeout
        )
        return Job(*fields, _store=self)

    def jobs(self, timeout: float | None = None) -> list[Job]:
        """The cluster's jobs, by label, each with its counts. It needs only the catalog."""
        return to_jobs(_native.list_jobs(self, timeout))

    def refs(self, job: Job, timeout: float | None = None) -> list[Ref]:
        """All that the job has saved, whoever put it.

        If some of that is or may be lost, it raises ObjectLost, whose `results` has the rest.
        `free(error.lost)` accepts the loss. If it cannot tell, it raises NodeUnreachable.
        """
        return _native.refs_of_job(self, job, timeout)

    def lookup(self, job: Job, key: str, timeout: float | None = None) -> Ref:
        """Waits until the job has this key, and returns its ref. `timeout=0` only looks.

        It raises Timeout, or JobEnded as soon as the job ends.
        """
        return _native.lookup(self, job, key, timeout)

    def keys(self, job: Job, prefix: str = "", timeout: float | None = None) -> dict[str, Ref]:
        """The job's keys that begin with `prefix`, sorted. It needs only the catalog."""
        return _native.list_keys(self, job, prefix, timeout)

    def save(
        self,
        job: Job,
        url: str | os.PathLike,
        timeout: float | None = None,
        *,
        part: tuple[int, int] = (0, 1),
    ) -> bool:
        """Writes the job's objects, keys and shuffles to a directory, or under s3://BUCKET/PREFIX.

        An earlier save there is replaced, once this one is whole. With `part=(i, n)`, n calls on
        any nodes share the work, and the one that makes the save whole returns True.
        """
        return _native.save_job(self, job, os.fsencode(url), timeout, part)

    def load(
        self,
        url: str | os.PathLike,
        timeout: float | None = None,
        *,
        part: tuple[int, int] = (0, 1),
    ) -> Job:
        """Makes a detached job from a save, with the same label, keys and shuffles.

        Its refs are new, so an object that had no key gets its old `ref.id` for one. With
        `part=(i, n)`, n calls fill one job, which is whole once all have returned.
        """
        return Job(*_native.load_job(self, os.fsencode(url), timeout, part), _store=self)

    def end_job(self, job: Job, timeout: float | None = None) -> None:
        """Frees all the job's objects. Later puts into it raise JobEnded.

        Anyone may end a job, and ending it twice is not an error.
        """
        _native.end_job(self, job, timeout)

    def shuffle(
        self,
        job: Job,
        name: str,
        producers: int,
        partitions: int,
        timeout: float | None = None,
        *,
        nodes: Iterable[str] | None = None,
    ) -> Shuffle:
        """Finds the job's shuffle of that name, or makes it. It ends with the job.

        A new one deals its partitions out in turn to `nodes`, or to all the members that are up.
        """
        how = _native.Blocking(self, timeout)
        return Shuffle(
            *_native.make_shuffle(
                how, job, name_text(name), producers, partitions, node_list(nodes)
            )
        )

    def write_shuffle(
        self, shuffle: Shuffle, producer: int, pieces: Iterable[Piece], timeout: float | None = None
    ) -> bool:
        """Saves each (partition, buffer), or none. False if another attempt came first.

        If that attempt's pieces are lost, the same pieces mend the shuffle, and others raise
        KeyExists. An iterator may yield more than fits in memory, and may refill one buffer.
        """
        left = countdown(timeout)
        with contextlib.closing(_native.PieceWriter(self, shuffle, producer)) as writer:
            for _ in batches(writer, pieces):
                writer.write(_native.Blocking(self, left()))
            return writer.commit(_native.Blocking(self, left()))

    def read_shuffle(
        self, shuffle: Shuffle, partition: int, timeout: float | None = None
    ) -> Partition:
        """Waits for every producer, and yields (producer, view): in their order, then as written.

        Let go of each view when done with it, and the partition may exceed the store. If pieces are
        lost, it raises ObjectLost, whose `producers` are to be run again. `timeout` is for a step.
        """
        reader = _native.PieceReader(self, shuffle, partition)
        return Partition(reader, _native.Blocking(self, timeout))

    def free_shuffle(self, shuffle: Shuffle, timeout: float | None = None) -> None:
        """Frees what every attempt has saved. Later calls on it raise JobEnded."""
        _native.free_shuffle(_native.Blocking(self, timeout), shuffle)

    def put_value(
        self,
        value: object,
        timeout: float | None = None,
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        key: str | None = None,
    ) -> Ref:
        """Puts anything that pickles. The bytes of its arrays go straight into the store.

        What pickle loses is lost here too, such as an attribute that was set on a data frame.
        """
        parts = values.to_parts(value)
        return self.put_joined(parts, timeout, copies=copies, detached=detached, job=job, key=key)

    # values.loads says what `writable` gains, why it is off and when to turn it on.
    def get_value(
        self,
        ref: Ref,
        timeout: float | None = None,
        *,
        writable: bool = False,
        verify: bool = True,
        columns: Iterable[str] | None = None,
    ) -> Any:
        """Returns what put_value was given. NumPy and Arrow data stay in the store, pinned.

        They are read-only, unless `writable`: then pages are shared until they are written, and
        nobody else sees what is written.

        `columns` names some of a table's. Of Arrow and Polars tables, only those are fetched.

        WARNING: this unpickles, so it runs whatever code the object's maker chose.
        """
        if columns is None or not isinstance(ref, Ref):
            return values.loads(self.get(ref, timeout, verify=verify), writable=writable)
        left = countdown(timeout)
        from plasmid.values.columns import read  # It would be a third of `import plasmid`.

        reading = read(ref.size, columns, writable=writable)
        try:
            ranges = next(reading)
            while True:
                wanted = [(ref, *each) for each in ranges]
                ranges = reading.send(self.get_ranges(wanted, left(), verify=verify))
        except StopIteration as end:
            return end.value

    def get_values(
        self,
        refs: Iterable[Ref],
        timeout: float | None = None,
        *,
        writable: bool = False,
        verify: bool = True,
    ) -> list[Any]:
        """Like get_value, but fetches all at once, and fails as get_many does."""
        views = self.get_many(refs, timeout, verify=verify)
        return [values.loads(view, writable=writable) for view in views]
