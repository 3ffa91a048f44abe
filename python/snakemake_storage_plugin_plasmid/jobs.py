"""What the plugin must know of the running jobs. Snakemake's interface for plugins does not say."""

import asyncio
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

SECONDS_BETWEEN_LOOKS = 0.1


class RunningJobs:
    """Those that Snakemake has selected, from before it retrieves their inputs until they end."""

    def __init__(self, after_success: Callable[[list[Path], list[Any]], None]) -> None:
        """`after_success` is given a job's outputs and the storage objects of its inputs."""
        self._after_success = after_success
        self._watched_scheduler: Any = None
        self.workflow: Any = None  # Known once any rule has an input of this plugin.
        self._submitted: dict[Any, set[object]] = {}  # The storage objects of each cluster job.
        self._admitted: dict[tuple[Any, int], set[Path]] = {}  # The links of each job's attempt.
        self._started: set[tuple[Any, int]] = set()  # The attempts of earlier rounds.
        self._schedulers_thread: threading.Thread | None = None
        self.is_round_put_off = False  # Until Snakemake would start its jobs.
        self._postponed: set[Any] = set()  # The jobs of that round that wait for their turns.

    def belong_to(self, workflow: Any) -> None:
        """The thread that first meets a workflow plans it, and then schedules its jobs."""
        if workflow is not self.workflow:
            self.workflow, self._schedulers_thread = workflow, threading.current_thread()

    def readers_of(self, link: Path) -> set[Any]:
        """The running jobs for which the link has been retrieved."""
        return {job for job in self._jobs() if link in self._admitted.get((job, job.attempt), ())}

    def admit_to(self, link: Path) -> bool:
        """Adds the jobs for which the link is being retrieved to its readers. False if none is.

        Of the jobs that it has selected, Snakemake first serves and starts the local ones.
        """
        if threading.current_thread() is not self._schedulers_thread:
            return False
        self._watch_for_successes()
        attempts = [(job, job.attempt) for job in self._jobs()]
        if any(each not in self._admitted for each in attempts):
            self._started = {each for each in attempts if self._admitted.get(each)}
        self._admitted = admitted = {each: self._admitted.get(each, set()) for each in attempts}
        new = [each for each in attempts if link not in admitted[each] and _needs(each[0], link)]
        for each in [each for each in new if each[0].is_local] or new:
            admitted[each].add(link)
        return bool(new)

    def _watch_for_successes(self) -> None:
        """Until an executor has reported a job, its links are kept and no later job can start."""
        scheduler = self.workflow.scheduler
        if scheduler is None or scheduler is self._watched_scheduler:
            return
        self._watched_scheduler, report = scheduler, scheduler.finish_callback

        def finish(job: Any) -> None:
            try:
                for each in job if job.is_group() else [job]:
                    outputs = [Path(each.shadowed_path(file)) for file in each.output]
                    self._after_success(
                        outputs, [f.storage_object for f in _storage_inputs([each])]
                    )
            finally:
                report(job)

        scheduler.finish_callback = finish

    def is_any_running(self, jobs: set[Any]) -> bool:
        """A retrieval holds up the scheduler, but the executors' threads queue finished jobs."""
        scheduler = self.workflow.scheduler
        running = jobs.difference(scheduler._tofinish, scheduler._toerror)
        if running and scheduler._executor_error:
            raise scheduler._executor_error
        return bool(running)

    def holders_that_will_end(self) -> set[Any]:
        """Those that have links, and do not need the scheduler in order to start."""
        if threading.current_thread() is not self._schedulers_thread:
            return set()
        return {job for job in self._unfinished() if (job, job.attempt) in self._started}

    def put_off_round(self) -> bool:
        """Has the jobs that Snakemake has just selected take turns. False if they are only one.

        It retrieves all their inputs before it starts any, so none can end and give room back.
        """
        if threading.current_thread() is not self._schedulers_thread:
            return False
        selected = [job for job in self._jobs() if (job, job.attempt) not in self._started]
        if sum(bool(self._admitted.get((job, job.attempt))) for job in selected) < 2:
            return False
        self.is_round_put_off = True
        self.workflow.scheduler.run = self._run_in_turns
        return True

    def _run_in_turns(self, jobs: list[Any], executor: Any = None) -> None:
        """To the rest of this class, each turn looks like a round with one job."""
        scheduler = self.workflow.scheduler
        del scheduler.run
        self.is_round_put_off, self._postponed = False, set(jobs)
        run_coroutine = getattr(self.workflow, "async_run", asyncio.run)  # Older versions lack it.
        for job in jobs:
            self._admitted.pop((job, job.attempt), None)
        for job in jobs:
            self._postponed.remove(job)
            run_coroutine(self.workflow.dag.retrieve_storage_inputs([job], True))
            scheduler.run([job], executor)

    async def wait_for(self, jobs: set[Any], all_but: int = 0) -> None:
        """The scheduler is held up meanwhile, but the executors' threads queue finished jobs."""
        while len(jobs & self._unfinished()) > all_but:
            if error := self.workflow.scheduler._executor_error:
                raise error
            await asyncio.sleep(SECONDS_BETWEEN_LOOKS)

    def local_paths(self) -> set[Path]:
        """Those of the jobs whose retrieval has begun. A later one makes its links again."""
        served = [job for job in self._unfinished() if self._admitted.get((job, job.attempt))]
        return set(map(Path, _storage_inputs(served)))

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

    def _unfinished(self) -> set[Any]:
        if not (jobs := set(self._jobs())):
            return jobs
        return jobs.difference(self.workflow.scheduler._tofinish, self.workflow.scheduler._toerror)

    def _jobs(self) -> list[Any]:
        scheduler = None if self.workflow is None else self.workflow.scheduler
        return [] if scheduler is None else list(scheduler.running - self._postponed)


def _needs(job: Any, link: Path) -> bool:
    if not job.is_group() and job.is_norun:
        return False
    files = _storage_inputs([job])
    return any(Path(file) == link and file.storage_object.retrieve for file in files)


def _storage_inputs(jobs: Iterable[Any]) -> Iterator[Any]:
    return (file for job in jobs for file in job.input if file.is_storage)
