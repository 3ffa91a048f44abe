"""The self-test's cases for the catalog and for lists. See selftest.py."""

from selftest_of_jobs import die, end, job, jobs, put, refs
from verdict import JOB_ENDED

NAMED = {"NodeUnreachable": "the catalog at 10.99.0.5:7000 does not answer"}


def away(s, start=19, stop=30):
    s.event("catalog_down", start, stop)


def refused(s, op, seconds=1.9, messages=NAMED, **facts):
    facts = {"objs": [], "error": "NodeUnreachable", "messages": messages, **facts}
    s.call(op, 2, 20, 20 + seconds, *["NodeUnreachable"] * len(facts["objs"]), **facts)


def short_outage(s, bad):
    away(s, 19.9, 20.8 if bad else 21)
    refused(s, "jobs")


def cut_from_another_node(s, bad):
    s.event("cut", 19, 30, pairs=[], from_catalog=[1 if bad else 2])
    refused(s, "jobs")


def put_into_an_open_share(s, bad):
    job(s)
    put(s, 18.5 if bad else 17, None)
    away(s)
    refused(s, "put", objs="z", made=[[10, 8, 2]], job="j")


def get_without_the_catalog(s, bad):
    job(s)
    away(s)
    refused(s, "get" if bad else "free", objs="x")


def end_that_raised(s, bad):
    """It may or may not have taken effect, but once it has been seen to, it stays so."""
    away(s, 19, 22)
    end(s, seconds=1.9)
    s.calls[-1].update(error="NodeUnreachable", messages=NAMED)
    jobs(s, 24, **{"j": 1} if not bad else {})
    jobs(s, 25, **{"j": 1} if bad else {})


def listed_after_a_refused_put(s, bad):
    end(s, seconds=1.9)
    put(s, 20.1, JOB_ENDED)
    jobs(s, 20.3 if bad else 20.15, j=1)


def free_that_raised(s, bad):
    job(s)
    away(s, 19, 22)
    refused(s, "free", objs="x")
    refs(s, *[77] * (not bad), when=24)
    refs(s, *[77] * bad, when=25)


def free_outlives_all_who_heard(s, bad):
    job(s)
    s.call("free", 0, 20, 20.1, None)
    s.event("cut", 19, 24, pairs=[[0, 1]])
    for host in (0, 2, 3):
        die(s, host, 21, 22)
    s.call("get", 1, 40, 40.1, 7 if bad else "ObjectFreed")


def lost(s, **facts):
    refs(s, **{"error": "ObjectLost", "lost": 1, **facts})


def short_list(s, bad):
    job(s)
    die(s, 1, 15, 16)
    refs(s) if bad else lost(s)


def accepted_loss(s, bad):
    job(s)
    die(s, 1, 15, 16)
    s.call("accept", 2, 20, 20.1, objs=[], job="j", kept=[77] * bad)
    refs(s)


def one_death_of_two_copies(s, bad):
    job(s, copies=1 + bad)
    die(s, 1, 15, 16)
    lost(s)


def interrupted_after_a_drain(s, bad):
    job(s)
    s.event("drain", 14, 15, host=2, ok=True)
    s.restart(2, 15, "drained")
    put(s, 14.2 if bad else 14.95, "NodeUnreachable")
    s.calls[-1]["op"] = "scatter"
    refs(s, 77, error="ObjectLost", lost=1)


def long_dead_member(s, bad):
    job(s)
    die(s, 3, 25 if bad else 27, 40)
    refs(s, error="NodeUnreachable")


def blink_before_a_loss(s, bad):
    job(s)
    s.event("cut", 28, 28.2 if bad else 29.2, pairs=[[1, 3]])
    lost(s)


def sound_copy_in_a_storm(s, bad):
    job(s)
    die(s, 3, 28, 29)
    refs(s, *[77] * (not bad), error="ObjectLost", lost=1)


def lost_machine_of_etcd(s, bad):
    s.event("site_lost" if bad else "no_majority", 19, 30)
    refused(s, "jobs")


def catalog_returns_for_a_moment(s, bad):
    away(s, 19, 21)
    away(s, 21.1, 30)
    refused(s, "ls", 2.5 if bad else 1.9)


def put_long_after_a_missed_end(s, bad):
    s.event("cut", 19, 23, pairs=[], from_catalog=[2])
    end(s)
    put(s, 31 if bad else 24, None)


CATALOG_CASES = [
    ("list_loss_cause", blink_before_a_loss),
    ("refs_complete", sound_copy_in_a_storm),
    ("job_call_cause", lost_machine_of_etcd),
    ("end_in_time", catalog_returns_for_a_moment),
    ("put_after_end", put_long_after_a_missed_end),
    ("job_call_cause", short_outage),
    ("job_call_cause", cut_from_another_node),
    ("job_call_cause", long_dead_member),
    ("unreachable_cause", put_into_an_open_share),
    ("unreachable_cause", get_without_the_catalog),
    ("catalog_in_time", lambda s, bad: (away(s), refused(s, "jobs", 2.05 if bad else 1.95))),
    ("catalog_asked", lambda s, bad: (away(s, 19, 30 if bad else 20.05), jobs(s, 20))),
    (
        "catalog_named",
        lambda s, bad: (
            away(s),
            refused(s, "jobs", messages={"NodeUnreachable": "no answer"} if bad else NAMED),
        ),
    ),
    ("job_gone", end_that_raised),
    ("job_gone", listed_after_a_refused_put),
    ("job_gone", lambda s, bad: (end(s), jobs(s, 20.11 if bad else 20.09, j=1))),
    ("list_order", free_that_raised),
    ("gone_after_free", free_outlives_all_who_heard),
    ("refs_complete", short_list),
    ("refs_complete", accepted_loss),
    ("refs_complete", lambda s, bad: (s.dataset(), die(s, 0, 11, 12), s.ls(13, *[1] * (not bad)))),
    ("list_loss_cause", interrupted_after_a_drain),
    ("list_loss_cause", one_death_of_two_copies),
    ("list_says_lost", lambda s, bad: (job(s), die(s, 1, 15, 16), lost(s, lost=1 - bad))),
    ("list_says_lost", lambda s, bad: (job(s), die(s, 1, 15, 16), lost(s, accepted=bad))),
]
