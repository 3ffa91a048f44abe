"""Fails a job whose put is missing before Snakemake selects it, so that its old outputs stay.

Snakemake has no such failure of its own. An error from an input's size ends the whole run, and a
job that fails any later loses its outputs, which could never be made again.
"""

import functools
from collections.abc import Callable
from typing import Any

from snakemake_interface_common.logging import get_logger


@functools.cache
def fail_jobs_before_selection(obstacle_of: Callable[[Any], str | None]) -> None:
    """`obstacle_of` is given an input's storage object, and says why no job can read it.

    The scheduler's class is changed, since no plugin is called between its creation and its use.
    """
    from snakemake.scheduling.job_scheduler import JobScheduler  # It imports this plugin.

    select = JobScheduler.job_selector

    def select_among_the_rest(scheduler: Any, ready: set[Any]) -> Any:
        obstacles: dict[Any, str | None] = {}  # By file: each search waits out a silent node.
        failed = set()
        for job in ready:
            for file in (each for each in job.input if each.is_storage):
                if file not in obstacles:
                    obstacles[file] = obstacle_of(file.storage_object)
                if obstacle := obstacles[file]:
                    outputs = ", ".join(job.output)
                    get_logger().error(f"Not starting {job.name} ({outputs}): {obstacle}")
                    failed.add(job)
        if not failed:
            return select(scheduler, ready)
        with scheduler._lock:
            scheduler.workflow.dag.register_running(failed)  # They are never ready again.
            scheduler.failed.update(failed)
            scheduler._errors = True
            scheduler._open_jobs.release()  # The next round stops, or keeps going with the rest.
        return []

    JobScheduler.job_selector = select_among_the_rest
