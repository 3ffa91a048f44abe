"""What a job has moved, and what it has waited for."""

import json
import time

from listings import wait_for_counts
from support import MIB, frozen, wait_until_queued


def test_a_job_counts_the_bytes_that_it_moves(cluster, here, there):
    job, _idle = here.job("busy", copies=1), here.job("idle")
    ref = here.put(bytes(1000), job=job)
    here.get(ref), there.get(here.put(bytes(MIB)))
    assert [each.moved_bytes for each in there.jobs()] == [0, 0]
    there.get(ref), there.get(ref), cluster.connect(2).get(ref)
    here.put(bytes(500), job=job, copies=2)
    wait_for_counts(there, job, moved_bytes=2500)
    busy, idle = cluster.connect(2).jobs()
    assert (busy.moved_bytes, idle.moved_bytes, idle.waited) == (2500, 0, {})


def test_waits_are_counted_by_reason(cluster, here, there, background, command):
    job = here.job("slow", copies=1)
    hog, began = there.put(bytes(60 * MIB)), time.monotonic()
    put = background(there.put, bytes(8 * MIB), job=job)
    get = background(there.get, here.put(bytes(8 * MIB), job=job))
    wait_until_queued(there, 2)
    time.sleep(0.3)
    there.free(hog)
    put.result(), get.result()
    there.jobs()  # A node publishes its own counts before it lists.
    assert 0.6 <= here.jobs()[0].waited["room"] <= 2 * (time.monotonic() - began)

    with frozen(cluster.nodes[2]):
        push = there.push(put.result(), cluster.names[2])
        there.stats()
        time.sleep(0.3)
    push.wait()
    here.jobs(), there.jobs()
    jobs = ("jobs", "--socket", cluster.nodes[0].socket)
    [listed] = json.loads(command(*jobs, "--json").stdout)
    assert listed["waited"]["destination"] >= 0.3
    assert listed["moved_bytes"] >= 16 * MIB
    assert " s for room" in command(*jobs).stdout
