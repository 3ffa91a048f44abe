"""Catalogs above a real etcd, which never leaves the tests' network namespaces."""

import contextlib
import json
import signal

import pytest

import plasmid
from catalog_load import Load
from etcd_sites import EtcdSites
from support import run, wait_until


@pytest.fixture
def cleanup(scratch):
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def single(scratch, cleanup):
    return EtcdSites(1, scratch, cleanup, "--timeout=2s")


def put_etcds_leader_on(site, sites):
    member = site.etcdctl("endpoint", "status").stdout.split(", ")[1]
    for other in sites:
        if other is not site and other.leads_etcd():
            assert other.etcdctl("move-leader", member).returncode == 0


@pytest.mark.soak  # A takeover uses most of the time that a call waits, so it needs free cores.
@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_the_loss_of_the_machine_that_leads_both_fails_no_call(scratch, cleanup, fault):
    sites = EtcdSites(3, scratch, cleanup).start_etcd().start()
    load = Load(sites.start_nodes(3), cleanup)
    for _ in range(2):
        put_etcds_leader_on(lost := sites.leader(), sites)
        load.wait_for_answers()
        if fault == "cut":
            sites.network.cut(lost.host)
        else:
            lost.signal_both(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        load.wait_for_answers()
        if fault == "kill":
            lost.process.wait(), lost.etcd.wait()
            lost.start_etcd()
            lost.start()
        sites.network.heal_all()
        lost.signal_both(signal.SIGCONT)
        wait_until(lambda: "standby" in lost.get("/health")[1], "it stands by")
        wait_until(lambda: lost.etcdctl("get", "x").returncode == 0, "its etcd is back")
    load.finish()
    assert not load.errors


def test_catalogs_that_keep_deposing_each_other_lose_nothing(scratch, cleanup):
    sites = EtcdSites(3, scratch, cleanup, "--timeout=2s").start_etcd().start()
    load = Load(sites.start_nodes(3), cleanup)
    for turn in range(6):
        leader = sites.leader()
        paused = [leader.process, sites[turn % 3].etcd]
        for process in paused:
            process.send_signal(signal.SIGSTOP)
        load.wait_for_answers()
        for process in paused:
            process.send_signal(signal.SIGCONT)
    load.finish()


def test_without_etcd_calls_name_the_catalog_and_nothing_is_lost(single, cleanup):
    (site,) = single.start_etcd().start()
    load = Load(single.start_nodes(2), cleanup)
    load.wait_for_answers()
    site.etcd.send_signal(signal.SIGSTOP)
    load.wait_for_errors()
    assert site.get("/health")[0] == 503
    site.etcd.send_signal(signal.SIGCONT)  # It now executes the requests that were given up.
    load.wait_for_answers()
    site.kill()
    site.start()
    load.finish()
    assert all("catalog" in error for error in load.errors)


def test_a_full_etcd_confirms_nothing_until_there_is_room(single, cleanup):
    (site,) = single.start_etcd("--quota-backend-bytes=8000000").start()
    load = Load(single.start_nodes(2), cleanup)
    load.wait_for_answers()
    wait_until(lambda: site.etcdctl("put", "filler", "x" * 100_000).returncode != 0, "it is full")
    load.wait_for_errors()
    assert "space exceeded" in site.log.read_text()
    revision = json.loads(site.etcdctl("del", "filler", "-wjson").stdout)["header"]["revision"]
    for step in (f"compact --physical {revision}", "defrag", "alarm disarm"):
        assert site.etcdctl(*step.split()).returncode == 0
    load.finish()


def test_the_log_stays_short_however_many_jobs_have_ended(scratch, cleanup):
    single = EtcdSites(1, scratch, cleanup)
    (site,) = single.start_etcd().start()
    (node,) = single.start_nodes(1)
    with plasmid.connect(node.socket) as store:
        kept = [store.job(f"{number:0128}", detached=True) for number in range(1500)]
        for _ in range(1500):
            store.end_job(store.job("brief"))
        keys = site.etcdctl("get", "--prefix", "--keys-only", "/plasmid/log/").stdout.split()
        assert len(keys) < 1500
        site.kill()
        site.start()
        single.leader()
        assert {job.label for job in store.jobs()} >= {job.label for job in kept}


def test_a_running_cluster_moves_from_a_directory_to_etcd(single, cleanup):
    (site,) = single.start_etcd()
    directory, etcd = f"--dir={site.dir}", f"--etcd={single.urls[0]}"
    site.use(directory).init().start()
    load = Load(single.start_nodes(2), cleanup)
    load.wait_for_answers()
    assert "another catalog is using" in site.refusal(etcd, "--init")
    site.stop()
    site.use(directory, etcd).init()
    assert "has no catalog" in site.use(directory).refusal()
    site.use(etcd).start()
    load.finish()


def test_nodes_that_know_only_a_standby_find_the_leader(scratch, cleanup):
    sites = EtcdSites(2, scratch, cleanup, "--timeout=2s").start_etcd()
    known, other = sites
    other.command = [word.replace(other.address, "0.0.0.0:7100") for word in other.command]
    known.init().start()
    with sites.network.inside(2):
        (node,) = known.start_nodes(1, join=known.address, host=sites.network.address(2))
    store = cleanup.enter_context(plasmid.connect(node.socket))
    job = store.job("cohort")
    for stopped, next_leader in ((known, other), (other, known)):
        next_leader.stop()
        next_leader.start()
        stopped.stop()
        wait_until(lambda it=next_leader: it.has_logged("leading"), "the other leads")
        stopped.start()
        wait_until(lambda: jobs_or_none(store) == [job], "the node has found it")


def jobs_or_none(store):
    with contextlib.suppress(plasmid.NodeUnreachable):
        return store.jobs()


def test_a_log_is_read_however_slow_the_link_to_etcd_is(scratch, cleanup):
    """The catalog runs beside the node. A page of the log takes several times its patience."""
    single = EtcdSites(1, scratch, cleanup)
    (site,) = single.start_etcd()
    site.enter = ["nsenter", f"--net={single.network.namespace(1)}"]
    site.host, site.address = 1, f"{single.network.address(1)}:7100"
    site.use(f"--etcd={single.urls[0]}").init().start()
    store = cleanup.enter_context(plasmid.connect(single.start_nodes(1)[0].socket))
    job = store.job("cohort", detached=True)
    keys = [f"{number:01000}" for number in range(6000)]
    store.put_many([b""] * len(keys), job=job, keys=keys)
    site.stop()
    single.network.cap(0, 40e6)
    site.command.append("--timeout=2s")
    site.start()
    wait_until(lambda: site.has_logged("leading"), "it leads")
    wait_until(lambda: jobs_or_none(store), "the node is back")
    assert list(store.keys(job)) == keys


def test_a_catalog_that_has_taken_over_and_cannot_read_its_log_is_not_healthy(scratch, cleanup):
    single = EtcdSites(1, scratch, cleanup, "--timeout=10m")
    (site,) = single.start_etcd()
    site.init()
    for number in range(1, 12):
        site.etcdctl("put", f"/plasmid/log/{number:016x}", "x" * 100_000)
    site.enter = ["nsenter", f"--net={single.network.namespace(1)}"]
    site.host, site.address = 1, f"{single.network.address(1)}:7100"
    single.network.cap(0, 200e3)
    site.use(f"--etcd={single.urls[0]}").start()
    wait_until(lambda: site.get("/health") == (503, '{"status":"loading"}'), "it says so")


def test_one_name_for_all_members_outlives_each(scratch, cleanup):
    sites = EtcdSites(3, scratch, cleanup, "--timeout=2s").start_etcd()
    (hosts := scratch / "hosts").write_text("".join(f"{site.ip} etcd.test\n" for site in sites))
    script = f'mount --bind {hosts} /etc/hosts && RESOLV_MULTI=on exec "$@"'
    sites[0].init().use("--etcd=http://etcd.test:2379").start(
        "unshare", "-m", "sh", "-c", script, "sh"
    )
    store = cleanup.enter_context(plasmid.connect(sites.start_nodes(1)[0].socket))
    job = store.job("cohort")
    for site in sites:
        site.etcd.kill()
        site.etcd.wait()
        wait_until(lambda: jobs_or_none(store) == [job], "it uses another member")
        site.start_etcd()
        wait_until(lambda site=site: site.etcdctl("get", "x").returncode == 0, "it is back")


def test_an_empty_prefix_is_an_error_and_init_overwrites_nothing(single):
    (site,) = single.start_etcd()
    assert "--init" in site.refusal()
    before = site.init().etcdctl("get", "--prefix", "--hex", "/plasmid/").stdout
    assert "has a catalog" in site.refusal("--init")
    assert site.etcdctl("get", "--prefix", "--hex", "/plasmid/").stdout == before
    assert "--init" in site.refusal("--etcd-prefix=/plasmid2")


def test_a_damaged_key_is_refused(single):
    (site,) = single.start_etcd()
    site.init().etcdctl("put", f"/plasmid/log/{0:016}", "something else")
    assert "fails its checksum" in site.refusal()


@pytest.mark.parametrize(
    "url", ["etcd:2379", "http://etcd", "http://me@etcd:2379", "https://etcd:2379"]
)
def test_a_bad_url_is_refused(single, url):
    """The last is well formed, and only lacks its --etcd-ca."""
    done = run(*single[0].use(f"--etcd={url}").command)
    assert done.returncode == (1 if url.startswith("https") else 2) and "https://" in done.stderr
    assert "me@" not in done.stderr


def test_with_tls_each_side_checks_the_others_certificate(scratch, cleanup):
    sites = EtcdSites(1, scratch, cleanup, scheme="https")
    (site,) = sites
    for name in ("right", "wrong"):
        request = [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
        ]
        request += ["-subj", f"/O={name}", "-addext", f"subjectAltName=IP:{site.ip}"]
        run(*request, "-keyout", f"{name}.key", "-out", f"{name}.pem", cwd=scratch, check=True)
    pem, key = scratch / "right.pem", scratch / "right.key"
    sites.tls = [f"--cacert={pem}", f"--cert={pem}", f"--key={key}"]
    sites.start_etcd(
        f"--cert-file={pem}", f"--key-file={key}", f"--trusted-ca-file={pem}", "--client-cert-auth"
    )
    own = [f"--etcd-cert={pem}", f"--etcd-key={key}"]
    assert "verify failed" in site.refusal("--init", f"--etcd-ca={scratch}/wrong.pem", *own)
    assert "etcd at" in site.refusal("--init", f"--etcd-ca={pem}")
    site.use(f"--etcd={sites.urls[0]}", f"--etcd-ca={pem}", *own).init().start()
    sites.leader()
