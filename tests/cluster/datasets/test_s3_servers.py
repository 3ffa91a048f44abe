"""What Amazon's reference allows a server to do, and what gateways and proxies do besides."""

import pytest

from buckets import serving_bucket
from faults import TIMEOUT
from plasmid import datasets
from support import MIB, random_bytes, read_dataset, wait_until, write_tree
from watching import running

TREE = {"large": random_bytes(17 * MIB), "small": b"GATTACA"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, timeout="10m")


@pytest.fixture
def bucket(cluster, scratch, user_namespaces):
    with serving_bucket(scratch, cluster.nodes[0].socket) as made:
        yield made


@pytest.mark.parametrize(
    "faults",
    [
        ["PUT . locked 99"],
        ["PUT small damaged 1", "PUT partNumber=2 damaged 1"],
        ["POST . other-root 99"],
        ["POST uploadId lost 1", "POST uploadId gone 1", "PUT small lost 1"],
        ["HEAD . denied 99", "POST uploadId lost 1", "POST uploadId gone 1", "PUT small lost 1"],
        ["POST uploadId unavailable 1", "POST uploadId blank 1"],
        ["GET list-type half 1", "PUT small aborted 1"],
        ["DELETE . denied 99"],
        ["PUT . unconditional 99", "POST . unconditional 99"],
        pytest.param(["POST uploadId slow 99"], marks=pytest.mark.soak),
    ],
    ids=lambda faults: faults[0].split()[2],
)
def test_an_upload_is_whole_on_such_a_server(bucket, here, scratch, faults):
    name = datasets.put(here, write_tree(scratch / "calls", TREE))
    bucket.fail(*faults)
    done = bucket.plasmid("get", name, "-o", "s3://lab/calls", AWS_MAX_ATTEMPTS="3")
    assert done.returncode == 0, done.stderr
    bucket.fail()
    assert bucket.contents() == {f"calls/{key}": data for key, data in TREE.items()}


def test_an_upload_succeeds_on_a_gateway_that_makes_a_file_of_a_directory(bucket, here, scratch):
    name = datasets.put(here, write_tree(scratch / "calls", {"a": b"1", "void": None}))
    bucket.fail("PUT void/ flattened 1")
    assert bucket.plasmid("get", name, "-o", "s3://lab/calls").returncode == 0
    assert bucket.contents() == {"calls/a": b"1", "calls/void": b""}


def test_a_keys_file_keeps_its_name_under_a_slash(bucket, here):
    here.put(b"GATTACA", job=here.job("cohort"), key="s7/calls.vcf")
    done = bucket.plasmid("get", "plasmid://cohort/s7/calls.vcf", "-o", "s3://lab/results/")
    assert bucket.contents() == {"results/calls.vcf": b"GATTACA"}, done.stderr


def test_an_upload_removes_an_object_whose_answers_were_all_lost(bucket, here, scratch):
    name = datasets.put(here, write_tree(scratch / "calls", TREE))
    bucket.fail("POST uploadId lost 1")
    done = bucket.plasmid("get", name, "-o", "s3://lab/calls", AWS_MAX_ATTEMPTS="1")
    assert done.returncode == 1 and bucket.contents() == {}
    assert bucket.plasmid("get", name, "-o", "s3://lab/calls").returncode == 0


def test_a_pack_that_is_damaged_on_its_way_is_sent_again(bucket, here):
    job = here.job("cohort")
    here.put(b"GATTACA", job=job, key="calls")
    bucket.fail(r"PUT \.pack damaged 1")
    assert bucket.plasmid("save", "cohort", "s3://lab/night").returncode == 0
    here.end_job(job)
    bucket.fail("GET list-type denied 99")  # A load needs no right to list.
    done = bucket.plasmid("load", "s3://lab/night")
    assert done.returncode == 0, done.stderr
    assert here.get(here.lookup(here.jobs()[0], "calls")) == b"GATTACA"


def test_a_manifest_that_is_replaced_while_a_save_reads_it_is_read_again(bucket, here):
    here.put(b"GATTACA", job=here.job("cohort"))
    for faults in ([], ["GET plasmid.manifest replaced 1"]):
        bucket.fail(*faults)
        done = bucket.plasmid("save", "cohort", "s3://lab/night")
        assert done.returncode == 0, done.stderr
    assert bucket.plasmid("load", "s3://lab/night").returncode == 0


def test_no_answer_to_head_makes_a_file_empty(bucket, here):
    bucket.fill({"refs/a": b"GATTACA", "empty": b""})
    bucket.fail("HEAD refs/a no-length 99", "HEAD refs$ directory 99")
    assert read_dataset(here, bucket.put("s3://lab/refs")) == {"a": b"GATTACA"}
    for key, data in (("refs/a", b"GATTACA"), ("empty", b"")):
        with datasets.open(here, bucket.put(f"s3://lab/{key}")) as dataset:
            assert dataset._copy.read_bytes() == data


def test_a_snapshot_is_never_stale_on_a_server_without_etags(bucket):
    bucket.fail("GET . no-etag 999", "HEAD . no-etag 999")
    read = bucket.boto("""
        import subprocess
        words, read = ["plasmid", "run", "-s", "R=s3://lab/refs", "--", "cat", "{R}/a"], []
        for number in range(4):
            bucket.put_object(Key="refs/a", Body=b"%d" % number)
            read.append(subprocess.check_output(words))
        print(read)""")
    assert read == [b"0", b"1", b"2", b"3"]


def test_another_node_reads_the_bucket_if_the_first_ones_connection_hangs(bucket, start_cluster):
    first, second = start_cluster(2, timeout=TIMEOUT).nodes
    bucket.fill({"small": b"GATTACA"})
    bucket.fail("GET small hang 1")
    words = "run", "-s", "R=s3://lab/small", "--", "cat", "{R}"
    environment = bucket.environment | {"PLASMID_SOCKET": first.socket}
    with running(*bucket.words(*words), env=environment) as hung:
        wait_until(lambda: any(it.startswith("GET") for it in bucket.requests()), "it hangs")
        done = bucket.plasmid(*words, PLASMID_SOCKET=second.socket)
        assert (done.stdout, hung.poll()) == ("GATTACA", None), done.stderr
