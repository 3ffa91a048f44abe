"""Dask workers that send large results through the store. See docs/runtimes.md.

dask worker SCHEDULER --worker-class plasmid.dask.Worker
"""

from plasmid.dask.worker import Nanny, Worker

__all__ = ["Nanny", "Worker"]
