"""A Dask cluster that uses TLS sends nothing through a node that does not encrypt."""

import contextlib

import distributed
import pytest

import plasmid.dask
from support import MIB, plain_and_encrypted, run, total_of, wait_until


@pytest.fixture(params=[True, False], ids=["required", "only chosen"])
def security(request, scratch):
    key, certificate = str(scratch / "key"), str(scratch / "certificate")
    make = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=dask"]
    run(*make, "-keyout", key, "-out", certificate, check=True)
    roles = ("client", "scheduler", "worker")
    files = {f"tls_{role}_key": key for role in roles}
    files |= {f"tls_{role}_cert": certificate for role in roles}
    return distributed.Security(require_encryption=request.param, tls_ca_file=certificate, **files)


@contextlib.contextmanager
def dask_with_tls(cluster, security):
    common = {"security": security, "protocol": "tls", "host": "127.0.0.1"}
    common |= {"dashboard_address": "127.0.0.1:0"}
    workers = {
        name: {"cls": plasmid.dask.Worker, "options": common | {"plasmid_socket": node.socket}}
        for name, node in zip("ab", cluster.nodes, strict=True)
    }
    scheduler = {"cls": distributed.Scheduler, "options": common}
    with (
        distributed.SpecCluster(workers, scheduler, security=security) as dask,
        distributed.Client(dask, security=security) as client,
    ):
        yield client


def goes_through_the_nodes(client, cluster) -> bool:
    stores = [cluster.connect(index) for index in range(2)]
    before = total_of("sent_bytes", stores)
    made = client.submit(bytes, 2 * MIB, workers=["a"], pure=False)
    assert client.submit(len, made, workers=["b"]).result() == 2 * MIB
    return total_of("sent_bytes", stores) > before


@plain_and_encrypted
def test_results_go_through_the_nodes_only_if_those_encrypt(start_cluster, security, encrypt):
    with dask_with_tls(cluster := start_cluster(2), security) as client:
        assert goes_through_the_nodes(client, cluster) == encrypt


def test_nodes_that_come_back_with_the_other_setting_are_judged_anew(start_cluster, security):
    with dask_with_tls(cluster := start_cluster(2, encrypt=True), security) as client:

        def returns() -> int:
            return str(client.get_worker_logs(workers=None)).count("is back")

        for option in ("--no-encrypt", "--encrypt"):
            before = returns()
            for server in cluster.catalog, *cluster.nodes:
                server.command.append(option)
                server.restart()
            # The workers share this process, so each has both their messages in its log.
            wait_until(lambda: returns() == before + 4, "both workers have reconnected")  # noqa: B023
            assert goes_through_the_nodes(client, cluster) == (option == "--encrypt")
