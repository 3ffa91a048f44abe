"""The self-test's cases for jobs and members. See selftest.py."""

from verdict import JOB_ENDED


def job(s, copies=1, detached=True):
    """`w3` has made the job `j`, and `x` is in it."""
    s.call("job", 3, 5, 5.1, objs=[], job="j", copies=copies, detached=detached)
    s.put.update(job="j", keys=[77])


def end(s, when=20, seconds=0.1):
    job(s)
    s.call("end_job", 3, when, when + seconds, objs=[], job="j")


def put(s, when, out):
    s.call("put", 2, when, when + 0.1, out, objs="y", made=[[10, 8, 2]], job="j")


def die(s, host, when, back):
    s.nodes[host].update(t=[0, 0, when, when], how="kill")
    s.event("node", back, 100, host=host, how="stop")


def outlives_its_node(s, bad):
    s.put["detached"] = bad
    s.restart(0, 19)
    s.call("get", 2, 21, 21.1, "OwnerDied")


def exit_at_the_deadline(s, bad):
    job(s)
    s.event("drain", 20, 21, host=1, ok=True)
    s.restart(1, 21, "expired")
    s.nodes[1].update(status=0 if bad else 3)
    s.call("get", 2, 30, 30.1, "ObjectLost")


def node_stops_during_the_get(s, bad):
    job(s)
    s.event("drain", 20, 21, host=1, ok=True)
    s.restart(1, 21, "drained" if bad else "expired")
    s.call("get", 2, 20.9, 21.05, "ObjectLost")


def free_missed_by_a_holder(s, bad):
    job(s)
    s.event("cut", 19, 22, pairs=[[0, 1]])
    s.call("free", 0, 20, 20.1, None)
    s.call("get", 2, 29 if bad else 27, 29.1, 7)


def free_missed_by_a_bystander(s, bad):
    job(s)
    s.freeze(3 if bad else 1, 19, 22)
    s.call("free", 0, 20, 20.1, None)
    s.call("get", 2, 22.2, 22.3, 7)


def lost_after_free(s):
    job(s)
    s.call("free", 3, 12, 12.1, None)
    s.call("get", 2, 25, 26.8, "ObjectLost")


def reader_reaches_the_catalog(s, bad):
    s.event("cut", 20, 30, pairs=[[0, 2]], from_catalog=[3 if bad else 2])
    lost_after_free(s)


def reader_reaches_the_steward(s, bad):
    s.event("cut", 20, 30, pairs=[[3 if bad else 0, 2]], from_catalog=[2])
    lost_after_free(s)


def put_that_raised_before_its_node_died(s, bad):
    job(s, copies=2)
    put(s, 12, "NodeUnreachable")
    die(s, 2, 13 if bad else 12.05, 14)
    refs(s, 77, 78)


def killed_creator(s, bad):
    job(s, detached=not bad)
    s.workers[3].update(t=[0, 0, 20, 20], how="kill")
    jobs(s, 22.1, j=1)


def silent_creator(s, bad):
    job(s, detached=False)
    s.freeze(3) if bad else s.workers[3].update(t=[0, 0, 20, 20], how="kill")
    put(s, 25, JOB_ENDED)


def restarted_creator(s, bad):
    job(s, detached=False)
    s.restart(3, 20)
    put(s, 25, JOB_ENDED if bad else None)


def lonely_end(s, bad):
    s.event("cut", 19, 30, pairs=[[3, 0], [3, 1], [3, 2]], from_catalog=[3] * (not bad))
    end(s, seconds=1.8)
    s.calls[-1].update(error="NodeUnreachable", messages={"NodeUnreachable": "the catalog"})


def removed(s, bad):
    die(s, 0, 19, 30)
    s.event("removal", 20, 20, host=0, ok=True)
    s.call("contains", 1, 22.1 if bad else 21.9, 22.2, True, leftover=True)


def terminated(s, seconds, workers_left):
    s.event("drain", 20, 20 + seconds, host=3, workers_left=workers_left)


def dark_owner(s, bad):
    """`w0` loses power, and its object `x` is on host 1."""
    s.settings["hosts"] = 5
    s.event("node", 0, 100, host=4, how="stop")
    s.event("final", 99, 99, host=4, stats=s.finals[0]["stats"])
    pairs = [pair for other in range(1, 5) for pair in ([0, other], [other, 0])]
    s.event("cut", 19, 40, pairs=pairs, dark=True, host=0)
    die(s, 0, 19, 40)
    s.event("drain", 20, 28.1, host=3 if bad else 1, workers_left=20.5, awaited_owners=True)


def refs(s, *keys, when=30, **facts):
    s.call("refs", 2, when, when + 0.1, objs=[], job="j", keys=list(keys), **facts)


def jobs(s, when, **counts):
    losses = dict.fromkeys(counts, 0)
    s.call("jobs", 2, when, when + 0.1, objs=[], labels=list(counts), counts=counts, losses=losses)


def members(s, when, *hosts):
    s.call("nodes", 2, when, when + 0.01, objs=[], members=list(hosts))


def passed_over(s, bad):
    job(s)
    s.freeze(3 if bad else 1, 9, 11)
    s.put["homes"] = [2]


def passed_over_after_a_stall(s, bad):
    job(s)
    s.event("choke", 1, 2, host=1)
    s.put.update(homes=[2], start=12.1 if bad else 11.9, end=12.2)


def witness_removed(s, bad):
    job(s, copies=2)
    die(s, 0, 20, 40)
    when = 24.1 if bad else 21
    s.event("removal", when, when, host=3, ok=True, living=True)
    refs(s, 77, when=25, error="ObjectLost", lost=1)


def rack_of_two(s, bad):
    s.settings.update(racks=3, one_rack=bad)
    job(s, copies=2)
    s.put["made"] = [[1000, 7, 3]]
    die(s, 3, 19, 40)
    s.nodes[0].update(t=[0, 0, 19, 19], how="kill")
    s.call("get", 2, 20, 20.1, "ObjectLost")


def scatter_to_a_frozen_node(s, bad):
    job(s)
    s.freeze(1, 19, 30)
    facts = {"objs": "y", "made": [[10, 8, 1]], "job": "j" if bad else None}
    s.call("scatter", 2, 20, 21.8, "NodeUnreachable", **facts)


def home_that_has_yet_to_join(s, bad):
    s.event("freeze_catalog", 8, 30)
    s.restart(1, 9)
    s.event("cut", 19, 25, pairs=[[3 if bad else 1, 2]])
    s.call("get", 2, 20, 21.8, "ObjectLost")


def second_holder_that_has_yet_to_join(s, bad):
    s.put["copies"] = 2
    s.event("freeze_catalog", 8, 30)
    s.restart(3, 9)
    s.event("cut", 19, 25, pairs=[[1, 2]] + [[3, 2]] * (not bad))
    s.call("get", 2, 20, 21.8, "ObjectLost")


def suspect_left_out(s, bad):
    job(s, copies=2)
    s.freeze(3 if bad else 0, 10.2, 10.9)
    s.call("locations", 2, 10.6, 10.8, None, holders=[1])


def second_copy_on_a_dead_node(s, bad):
    s.put["copies"] = 2
    die(s, 3, 9 if bad else 10.15, 30)
    s.call("locations", 0, 10.2, 10.3, None, holders=[1])


JOB_CASES = [
    ("lost_cause", home_that_has_yet_to_join),
    ("lost_cause", second_holder_that_has_yet_to_join),
    ("copies_made", suspect_left_out),
    ("copies_made", second_copy_on_a_dead_node),
    ("unreachable_cause", scatter_to_a_frozen_node),
    ("list_loss_cause", witness_removed),
    ("home_named", passed_over),
    ("home_named", passed_over_after_a_stall),
    ("lost_cause", rack_of_two),
    ("owner_died_cause", outlives_its_node),
    ("lost_cause", node_stops_during_the_get),
    ("lost_cause", exit_at_the_deadline),
    (
        "lost_in_time",
        lambda s, bad: (
            job(s),
            s.freeze(0),
            s.freeze(1),
            s.call("get", 2, 21, 23.05 if bad else 22.95, "ObjectLost"),
        ),
    ),
    ("gone_after_free", free_missed_by_a_holder),
    ("gone_after_free", free_missed_by_a_bystander),
    ("lost_cause", reader_reaches_the_catalog),
    ("lost_cause", reader_reaches_the_steward),
    ("failed_put_leaves_nothing", put_that_raised_before_its_node_died),
    ("gone_after_free", lambda s, bad: (end(s), s.call("get", 2, 22.2 if bad else 22, 22.3, 7))),
    ("list_order", lambda s, bad: (end(s), refs(s, *[77] * bad))),
    (
        "freed_cause",
        lambda s, bad: (end(s, 21 if bad else 19), s.call("get", 2, 20, 20.1, "ObjectFreed")),
    ),
    (
        "unreachable_cause",
        lambda s, bad: (
            s.event("drain", 9, 11, host=0),
            s.put.update(detached=bad, out=["NodeUnreachable"]),
        ),
    ),
    ("job_call_cause", lonely_end),
    ("job_lives", silent_creator),
    ("job_lives", restarted_creator),
    (
        "job_lives",
        lambda s, bad: (
            job(s),
            jobs(s, 20, **{} if bad else {"j": 1}),
        ),
    ),
    (
        "job_counts",
        lambda s, bad: (
            job(s),
            jobs(s, 20, j=1 - bad),
        ),
    ),
    ("job_gone", killed_creator),
    ("end_in_time", lambda s, bad: (s.freeze(1, 19), end(s, seconds=2.05 if bad else 1.95))),
    ("put_after_end", lambda s, bad: (end(s), put(s, 20.2 if bad else 20.05, None))),
    ("refs_complete", lambda s, bad: (job(s), refs(s, *[77] * (not bad)))),
    ("refs_complete", lambda s, bad: (job(s), refs(s, *[77] * (1 + bad)))),
    ("failed_put_leaves_nothing", lambda s, bad: (job(s), refs(s, 77, *[78] * bad))),
    (
        "view_drops",
        lambda s, bad: (die(s, 3, 20, 30), members(s, 22.1 if bad else 21.9, 0, 1, 2, 3)),
    ),
    ("view_complete", lambda s, bad: members(s, 20, *range(4 - bad))),
    (
        "down_is_cheap",
        lambda s, bad: (
            die(s, 0, 20, 30),
            s.call("get", 2, 25, 25.41 if bad else 25.39, "OwnerDied"),
        ),
    ),
    ("removal_reclaims", removed),
    ("sigterm_in_time", lambda s, bad: terminated(s, 9.1 if bad else 8.1, 28)),
    ("sigterm_drains", lambda s, bad: terminated(s, 8.1 if bad else 3, 20.5)),
    ("sigterm_drains", dark_owner),
]
