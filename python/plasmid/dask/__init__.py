"""Dask workers that keep large results in the store, and move them by it. See docs/runtimes.md.

dask worker SCHEDULER --worker-class plasmid.dask.Worker
"""

from plasmid.dask.worker import Nanny, Worker

__all__ = ["Nanny", "Worker"]
