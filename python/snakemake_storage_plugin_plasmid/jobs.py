"""What the plugin must know of the running jobs. Snakemake's interface for plugins does not say."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any


class RunningJobs:
    """Those that Snakemake has selected, from before it retrieves their inputs until they end."""

    def __init__(self) -> None:
        self.workflow: Any = None  # Known once any rule has an input of this plugin.
        self._submitted: dict[Any, set[object]] = {}  # The storage objects of each cluster job.

    def local_paths(self) -> set[Path]:
        return set(map(Path, _storage_inputs(self._jobs())))

    def is_retrieved_by_its_job(self, storage_object: object) -> bool:
        """Is it an input of a job that this process only submits, and that makes its own link?"""
        jobs = [job for job in self._jobs() if not job.is_local]
        if not jobs or not self.workflow.is_main_process or self.workflow.dryrun:
            return False
        shared = self.workflow.storage_settings.shared_fs_usage
        if any(usage.name == "STORAGE_LOCAL_COPIES" for usage in shared):
            return False
        known = self._submitted
        self._submitted = submitted = {
            job: known[job] if job in known else {f.storage_object for f in _storage_inputs([job])}
            for job in jobs
        }
        return any(storage_object in objects for objects in submitted.values())

    def _jobs(self) -> list[Any]:
        scheduler = None if self.workflow is None else self.workflow.scheduler
        return [] if scheduler is None else list(scheduler.running)


def _storage_inputs(jobs: Iterable[Any]) -> Iterator[Any]:
    return (file for job in jobs for file in job.input if file.is_storage)
