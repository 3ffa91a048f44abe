"""The self-test's cases for keys and shuffles. See selftest.py."""

from selftest_of_jobs import die


def call(s, op, when, **facts):
    if not any(each["op"] == "job" for each in s.calls):
        s.call("job", 3, 5, 5.1, objs=[], job="keyed", copies=2, detached=True)
    s.call(op, 2, when, when + 0.1, objs=[], job="keyed", **facts)


def put(s, when, crc=7, ref=70, error=None):
    call(s, "key_put", when, names=["k"], crcs=[crc], refs=[ref], errors=[error])


def lookup(s, when, ref):
    call(s, "lookup", when, name="k", timeout=0, ref=ref, error=None if ref else "Timeout")


def missed(s, bad):
    put(s, 20)
    lookup(s, 20.2 if bad else 20.05, None)


def back_after_a_free(s, bad):
    put(s, 20)
    call(s, "key_free", 21, ref=70, freed=True)
    call(s, "key_list", 21.2 if bad else 21.05, prefix="", table=[["k", 70]])


def other_bytes(s, bad):
    put(s, 20)
    put(s, 21, crc=8, error=None if bad else "KeyExists")


def lost_after_a_second_put(s, bad):
    put(s, 15)
    die(s, 1, 16, 16.5)
    put(s, 17 if bad else 15.5)
    die(s, 3, 18, 30)
    call(s, "key_get", 19, ref=70, error="ObjectLost")


def write(s, when, variant, won, producer=0):
    call(s, "shuffle_write", when, name="s", producer=producer, variant=variant, won=won)


def loser_is_read(s, bad):
    write(s, 20, 0, True)
    write(s, 20, 1, False)
    call(s, "shuffle_read", 21, name="s", variants=[int(bad)])


def lost_again(s, bad):
    write(s, 15, 0, True)
    for host in (1, 3):
        die(s, host, 16, 17)
    write(s, 30, 1, False)
    call(s, "shuffle_read", 31, name="s", error="ObjectLost", producers=[0], rerun=[1 - bad])


def refused_beside_a_death(s, bad):
    for host in (1,) if bad else (0, 1, 3):
        die(s, host, 16, 30)
    put(s, 20, ref=None, error="NodeUnreachable")


def read_refused(s, bad):
    die(s, 1 if bad else 2, 20, 30)
    call(s, "shuffle_read", 20, name="s", error="NodeUnreachable")


def layout_refused(s, bad):
    for host in (1,) if bad else (0, 1, 3):
        die(s, host, 16, 30)
    messages = {"NodeUnreachable": "cannot make 2 copies"}
    call(s, "shuffle", 20, error="NodeUnreachable", messages=messages)


KEY_CASES = [
    ("unreachable_cause", layout_refused),
    ("unreachable_cause", refused_beside_a_death),
    ("unreachable_cause", read_refused),
    ("key_order", missed),
    ("key_order", back_after_a_free),
    ("key_bytes", other_bytes),
    ("key_bytes", lambda s, bad: (put(s, 20), call(s, "key_get", 21, ref=70, crc=7 + bad))),
    ("lost_cause", lost_after_a_second_put),
    ("one_attempt", loser_is_read),
    ("one_attempt", lambda s, bad: (write(s, 20, 0, True), write(s, 21, 1, bad))),
    ("rerun_mends", lost_again),
    (
        "shuffle_gone",
        lambda s, bad: call(s, "freed_shuffle", 20, error=None if bad else "JobEnded"),
    ),
]
