"""plasmid.Job, the value that names a job."""

from typing import TYPE_CHECKING, Self

from plasmid import _native
from plasmid.errors import Error, InvalidArgument

if TYPE_CHECKING:
    from plasmid.store import Store


class Job:
    """A set of objects that outlive their workers and their nodes, and that end together.

    From Store.job or Store.jobs. A small immutable value: compare it, hash it, or pickle it for
    another worker. Leaving `with store.job(...)` ends the job.
    """

    __module__ = "plasmid"
    _COUNTS = ("objects", "bytes", "moved_bytes", "waited")
    _LACKS = ("lost", "short_of_copies", "in_doubt")
    _FIELDS = ("_job_id", "label", "copies", "quota", "detached", *_COUNTS, *_LACKS)

    _job_id: int
    label: str
    """For listings and messages. Two jobs may have the same."""
    copies: int
    """Each of its objects is saved on at least this many nodes."""
    quota: int | None
    """The most bytes that it may save on each node."""
    detached: bool
    """Whether it outlasts the connection that made it."""
    objects: int
    """How many it had when Store.jobs listed it. This and the other counts may lag."""
    bytes: int
    """Their size, without their further copies."""
    moved_bytes: int
    """The bytes of its objects that had been sent between nodes by then."""
    waited: dict[str, float]
    """The seconds for which calls about its objects had waited, by reason."""
    lost: int = 0
    """Those of its objects that had no copy in reach."""
    short_of_copies: int = 0
    """Those that had a copy, but too few."""
    in_doubt: bool = False
    """Whether a node that was putting is gone or unheard, so its last objects may be unknown."""
    _store: "Store | None"

    def __init__(self, *fields: object, _store: "Store | None" = None) -> None:
        # A Job that an earlier version has stored has no _LACKS.
        if len(self._FIELDS) - len(fields) not in (0, len(self._LACKS)):
            raise TypeError("a Job comes from store.job(label) or store.jobs()")
        vars(self).update(zip(self._FIELDS, fields, strict=False), _store=_store)

    @property
    def id(self) -> str:
        """Sixteen hexadecimal digits, which `plasmid jobs --end` takes."""
        return f"{self._job_id:016x}"

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError("a Job is immutable")

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Job) and other._job_id == self._job_id

    def __hash__(self) -> int:
        return hash(self._job_id)

    def __repr__(self) -> str:
        return f"<plasmid.Job {self.id}, {self.label!r}>"

    def __reduce__(self) -> tuple:
        return Job, tuple(getattr(self, name) for name in self._FIELDS)

    def __enter__(self) -> Self:
        if self._store is None:
            raise InvalidArgument("`with` needs the job that store.job() gave; use store.end_job")
        return self

    def __exit__(self, kind: object, *exception: object) -> None:
        store = self._store
        if store is None:
            return
        try:
            if store._has_ended():
                store._end_job_anew(self)
            else:
                store.end_job(self)
        except Error:
            if kind is None:
                raise


def to_jobs(rows: list) -> list[Job]:
    """From what the native calls give."""
    return [Job(*fields) for fields in rows]


def label_text(label: str) -> str:
    """What the native calls take."""
    if not isinstance(label, str):
        raise TypeError(f"a job's label is a str, not {type(label).__name__}")
    return label.encode(errors="backslashreplace").decode()


def quota_bytes(quota: int | str | None) -> int:
    """What the native calls take, with zero for no quota."""
    if quota is None:
        return 0
    size = _native.parse_size(quota) if isinstance(quota, str) else quota
    if not isinstance(size, int) or not 0 < size < 2**63:
        raise InvalidArgument(f"a quota is a positive size, such as '16GiB', and not {quota!r}")
    return size
