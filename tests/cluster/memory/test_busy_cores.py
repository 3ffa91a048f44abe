"""A node beside a core that something else never gives up. It would disturb a real machine."""

import os
import subprocess
import sys

import pytest

import plasmid
from support import MIB

pytestmark = pytest.mark.guest

HOG = """
import mmap, os, time
os.sched_setaffinity(0, [1])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
print(flush=True)
pages = mmap.mmap(-1, 1 << 30)
for place in range(0, len(pages), 4096):
    pages[place] = 1  # The kernel keeps each new page on a list of this core's.
    until = time.monotonic() + 0.005
    while time.monotonic() < until: pass
"""
STALLS = pytest.mark.xfail(
    raises=plasmid.NodeUnreachable, reason="journal/bugs/store-new-pages-wait-for-every-core.md"
)


@pytest.mark.parametrize("call", ["put", pytest.param("seal", marks=STALLS)])
def test_a_node_does_not_wait_for_a_core_that_it_does_not_use(call):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [0])
    try:
        with plasmid.LocalCluster(1, store=64 * MIB, timeout=2) as cluster:
            store = cluster.connect()
            with subprocess.Popen([sys.executable, "-c", HOG], stdout=subprocess.PIPE) as hog:
                try:
                    hog.stdout.readline()
                    for _ in range(5):
                        size = 16 * MIB
                        ref = store.put(bytes(size)) if call == "put" else store.create(size).seal()
                        store.free(ref)
                finally:
                    hog.kill()
    finally:
        os.sched_setaffinity(0, cores)
