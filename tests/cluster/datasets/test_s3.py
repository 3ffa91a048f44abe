"""Puts, gets, snapshots and saves with s3://. It all runs in a network namespace."""

import gzip
import re
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import pytest

from buckets import ENDPOINT, KEYS, serving_bucket
from plasmid import datasets
from sites import sharing_options
from support import (
    MIB,
    PROGRAM,
    ROOT,
    contents_of,
    in_parallel,
    random_bytes,
    read_dataset,
    run,
    wait_until,
    wait_until_empty,
    write_tree,
)
from watching import running

LARGE = random_bytes(33 * MIB + 1)  # Three ranges, or parts.
ODD = ["a b", "a+b", "100%41", "é", "<&>'\"", "q?x=1#2", "a\ttab", "~*"]
TREE = {"large": LARGE, "empty": b"", "void": None, "odd": None}
TREE |= {f"odd/{name}": name.encode() for name in ODD}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="128MiB", timeout="10m")


@pytest.fixture
def bucket(cluster, scratch, user_namespaces):
    with serving_bucket(scratch, cluster.nodes[0].socket) as made:
        yield made


def as_objects(prefix: str, tree: dict) -> dict[str, bytes]:
    files = {prefix + name: data for name, data in tree.items() if data is not None}
    return files | {f"{prefix}void/": b""}


def test_a_job_is_saved_to_a_bucket_whole_or_not_at_all(bucket, here):
    job = here.job("cohort")
    saved = {"empty": b"", "small": b"GATTACA", "large": LARGE}
    for key, data in saved.items():
        here.put(data, job=job, key=key)
    for _ in range(2):
        assert bucket.plasmid("save", "cohort", "s3://lab/night").returncode == 0
    first = bucket.contents()
    assert sum(map(len, first.values())) < len(LARGE) + MIB
    bucket.fail("PUT partNumber=2 denied 99")
    assert bucket.plasmid("save", job.id, "s3://lab/night").returncode == 1
    packs = [it for it in bucket.requests() if it.startswith("PUT") and ".pack" in it]
    assert ".pack " in packs[0]  # It was whole.
    assert bucket.contents() == first
    here.end_job(job)
    done = bucket.plasmid("load", "s3://lab/night/")
    (loaded,) = here.jobs()
    assert done.stdout == f"{loaded.id}\n"
    assert {key: here.get(ref) for key, ref in here.keys(loaded).items()} == saved


def test_a_save_that_is_overtaken_by_two_others_leaves_the_last(bucket, here, background):
    job = here.job("cohort")
    here.put(b"GATTACA", job=job, key="first")
    bucket.fail(r"PUT plasmid\.manifest held 1")
    late = background(bucket.plasmid, "save", "cohort", "s3://lab/night")
    wait_until(
        lambda: any(re.match(r"PUT .*plasmid\.m", it) for it in bucket.requests()), "it waits"
    )
    here.put(b"ACGT", job=job, key="second")
    for _ in range(2):
        assert bucket.plasmid("save", "cohort", "s3://lab/night").returncode == 0
    (bucket.home / "go-on").touch()
    assert late.result().returncode == 0
    here.end_job(job)
    done = bucket.plasmid("load", "s3://lab/night")
    assert done.returncode == 0, done.stderr
    assert list(here.keys(here.jobs()[0])) == ["first", "second"]


@pytest.mark.parametrize("harm", ["lost", "damaged", "old"])
def test_no_older_save_comes_back_after_harm_to_the_manifest(bucket, here, background, harm):
    """Two runs of the last part end together. A save that is killed late leaves an old manifest."""
    save = partial(bucket.plasmid, "save", "cohort", "s3://lab/night")
    job = here.job("cohort")
    here.put(b"GATTACA", job=job, key="first")
    assert save().returncode == 0
    name = "night/plasmid.manifest"
    old = bucket.contents()[name]
    for _ in range(2 if harm == "old" else 1):
        assert save().returncode == 0
    if harm == "lost":
        bucket.boto(f"bucket.Object({name!r}).delete()")
    else:
        bucket.fill({name: old if harm == "old" else old[:-1]})
    here.put(b"ACGT", job=job, key="second")
    assert save("--part", "0/2").returncode == 0
    bucket.fail(r"PUT \.part held 1")
    late = background(save, "--part", "1/2")
    wait_until(lambda: any(re.match(r"PUT .*\.part", it) for it in bucket.requests()), "it waits")
    assert save("--part", "1/2").returncode == 0
    (bucket.home / "go-on").touch()
    assert late.result().returncode == 0
    here.end_job(job)
    done = bucket.plasmid("load", "s3://lab/night")
    assert done.returncode == 0, done.stderr
    assert list(here.keys(here.jobs()[0])) == ["first", "second"]


@pytest.mark.parametrize("shares", [True, False])
def test_many_nodes_read_a_snapshots_bytes_from_the_bucket_once(bucket, start_cluster, shares):
    """Root has only a private copy, unless the node's is immutable."""
    cluster = start_cluster(5, timeout="10m", **(sharing_options() if shares else {}))
    bucket.fill({"refs/large": LARGE, "refs/deep/small": b"A"})

    def read_everywhere() -> set[str]:
        script = "cmp {R}/large objects/large && cat {R}/deep/small"
        words = "run", "-s", "R=s3://lab/refs", "--", "sh", "-c", script
        each = (partial(bucket.plasmid, *words, PLASMID_SOCKET=it.socket) for it in cluster.nodes)
        return {done.stdout or done.stderr for done in in_parallel(*each)}

    write_tree(bucket.home / "objects", {"large": LARGE})
    bucket.fail()
    assert read_everywhere() == read_everywhere() == {"A"}
    ranges = [line for line in bucket.requests() if "bytes=" in line]
    assert len(ranges) == len(set(ranges)) == 3 + 1
    bucket.fill({"refs/deep/small": b"B"})
    assert read_everywhere() == {"B"}


def test_another_node_reads_the_bucket_if_the_first_is_killed_half_way(bucket, start_cluster):
    first, second = start_cluster(2, timeout="1m").nodes
    bucket.fill({"large": LARGE})
    bucket.fail("GET large hang 1")
    words = "run", "-s", "R=s3://lab/large", "--", "cmp", "{R}", "objects/0"

    def start(node):
        environment = bucket.environment | {"PLASMID_SOCKET": node.socket}
        return running(*bucket.words(*words), env=environment, cwd=bucket.home)

    with start(first) as stalled:
        wait_until(lambda: len(bucket.requests()) == 1 + 3, "it has stalled")
        with start(second) as waiting:
            wait_until(lambda: len(bucket.requests()) > 1 + 3, "the second has looked")
            first.kill()
            assert (waiting.wait(), stalled.wait()) == (0, 125)


def test_an_object_is_a_file_for_a_command_and_keys_are_uploaded(bucket, here):
    bucket.fill({"reads/s7.fq": b"GATTACA"})
    bucket.fail("GET s7.fq denied 1")
    step = "run", "--job", "cohort", "-i", "IN=s3://lab/reads/s7.fq", "-o", "s7/out=out", "--"
    here.job("cohort")
    refused = bucket.plasmid(*step, "echo", "ran")
    assert (refused.returncode, refused.stdout) == (125, "") and "403" in refused.stderr
    assert bucket.plasmid(*step, "sh", "-c", "basename {IN} | cat - {IN} >out").returncode == 0
    assert bucket.plasmid("get", "plasmid://cohort/s7", "-o", "s3://lab/calls").returncode == 0
    assert bucket.contents() == {"reads/s7.fq": b"GATTACA", "calls/out": b"s7.fq\nGATTACA"}


@pytest.mark.parametrize("stops_half_way", [False, True])
def test_the_example_calls_the_variants_that_its_tools_call_alone(
    bucket, start_cluster, stops_half_way
):
    samples = Path("/usr/share/doc/bowtie2/examples")
    genome = gzip.decompress((samples / "reference/lambda_virus.fa.gz").read_bytes())
    bases = b"".join(genome.splitlines()[1:])
    files = {"ref.fa": b">right\n%b\n>HLA-A*01:01\n%b\n" % (bases[30_000:], bases[:30_000])}
    for name in ("reads_1", "reads_2"):
        lines = gzip.decompress((samples / f"reads/{name}.fq.gz").read_bytes()).splitlines(True)
        files[f"{name}.fq.gz"] = gzip.compress(b"".join(lines[: 4 * 4000]))
    bucket.fill(files)
    alone = """bwa index ref.fa
        for name in reads_1 reads_2; do
            bwa mem -R "@RG\\tID:$name\\tSM:$name" ref.fa $name.fq.gz | samtools sort -o $name.bam
        done
        bcftools mpileup -Ou -f ref.fa reads_1.bam reads_2.bam | bcftools call -mv"""
    expected = run("sh", "-ec", alone, cwd=write_tree(bucket.home / "alone", files), check=True)

    def on_each_node(cluster, *words: object) -> None:
        def on(rank: int, count: int = len(cluster.nodes)) -> subprocess.CompletedProcess:
            own = {"SLURM_PROCID": str(rank), "SLURM_NTASKS": str(count)}
            own |= {"PLASMID_SOCKET": cluster.nodes[rank].socket}
            command = [str(word).replace("I/N", f"{rank}/{count}") for word in words]
            done = run(*bucket.inside, *command, env=bucket.environment | own, cwd=bucket.home)
            if done.returncode != 0:  # Or the others would wait for its keys.
                store = cluster.connect(rank)
                list(map(store.end_job, store.jobs()))
            return done

        for done in in_parallel(*(partial(on, rank) for rank in range(len(cluster.nodes)))):
            assert done.returncode == 0, done.stderr

    urls = [f"s3://lab/{name}" for name in ("ref.fa", "calls.vcf", *list(files)[1:])]
    example = sys.executable, ROOT / "examples/cohort.py", "cohort", *urls, "--width", 9000
    cluster = start_cluster(3, timeout="10m")
    cluster.connect(0).job("cohort", detached=True)
    if stops_half_way:
        on_each_node(cluster, *example, "--until", "aligned")
        on_each_node(cluster, PROGRAM, "save", "cohort", "s3://lab/night", "--part", "I/N")
        for node in cluster.nodes:
            node.kill()
        bucket.fail("GET /lab/re denied 99")  # No step is run again.
        cluster = start_cluster(2, timeout="10m")
        on_each_node(cluster, PROGRAM, "load", "s3://lab/night", "--part", "I/N")
    on_each_node(cluster, *example)

    def records(vcf: str) -> list[str]:
        """An indel's BQBZ depends on where bcftools began, with Plasmid or without."""
        vcf = re.sub(r"(INDEL;.*);BQBZ=[^;]*", r"\1", vcf)
        return [line for line in vcf.splitlines() if not line.startswith("##")]

    called = bucket.boto("print(bucket.Object('calls.vcf').get()['Body'].read())").decode()
    assert records(called) == records(expected.stdout) and len(records(called)) > 50


def test_the_example_does_not_take_two_samples_for_one():
    urls = [f"s3://lab/{name}" for name in ("ref.fa", "calls.vcf", "s1/r.fq", "s2/r.fq")]
    done = run(sys.executable, ROOT / "examples/cohort.py", "cohort", *urls)
    assert done.returncode == 2 and "must differ" in done.stderr


def test_a_prefix_is_put_as_a_directory_and_an_object_as_a_file(bucket, here):
    bucket.fill(as_objects("refs/hg38/", TREE) | {"refs/hg38.old": b"1", "refs/hg38/": b""})
    bucket.fail()
    for url in ("s3://lab/refs/hg38", "s3://lab/refs/hg38/"):
        with datasets.open(here, name := bucket.put(url)) as dataset:
            assert dataset._copy.name == "hg38" and contents_of(dataset._copy) == TREE
            assert (
                abs((dataset._copy / "large").stat().st_mtime - bucket.home.stat().st_mtime) < 999
            )
        assert [each["label"] for each in datasets.ls(here)] == [url]
        datasets.free(here, name)
    assert sum("/large bytes=" in line for line in bucket.requests()) == 2 * 3
    with datasets.open(here, bucket.put("s3://lab/refs/hg38/odd/a+b")) as dataset:
        assert (dataset._copy.name, dataset._copy.read_bytes()) == ("a+b", b"a+b")
    assert read_dataset(here, bucket.put("s3://lab"))["refs/hg38.old"] == b"1"


def test_a_listing_of_several_pages_is_whole(bucket, here):
    bucket.fill({f"many/{number}": b"" for number in range(1001)})
    assert len(read_dataset(here, bucket.put("s3://lab/many"))) == 1001


def test_a_directory_a_file_and_an_object_are_uploaded(bucket, here, scratch):
    master = write_tree(scratch / "calls", TREE)
    file = datasets.put(here, master / "odd/a b")
    for name, key in [
        (datasets.put(here, master), "run 1"),
        (file, "named"),
        (file, "under/"),
        (here.put(LARGE), "object"),
    ]:
        assert bucket.plasmid("get", name, "-o", f"s3://lab/{key}").returncode == 0
    others = {"named": b"a b", "under/a b": b"a b", "object": LARGE}
    assert bucket.contents() == as_objects("run 1/", TREE) | others


def test_a_directory_is_not_mixed_into_what_is_under_its_key(bucket, here, scratch):
    bucket.fill(before := {"calls/old": b"1"})
    name = datasets.put(here, write_tree(scratch / "calls", {"new": b"2"}))
    done = bucket.plasmid("get", name, "-o", "s3://lab/calls")
    assert done.returncode == 1 and "new place" in done.stderr and bucket.contents() == before


def test_passing_failures_are_retried(bucket, here):
    bucket.fill({"refs/large": LARGE})
    bucket.fail("GET list-type busy 2", "GET large cut 2", "GET large busy 2")
    name = bucket.put("s3://lab/refs/")
    assert read_dataset(here, name) == {"large": LARGE} and len(bucket.requests()) == 5 + 6
    bucket.fail("POST uploads= busy 1", "PUT partNumber=2 busy 2", "POST uploadId late 2")
    assert bucket.plasmid("get", name, "-o", "s3://lab/copy").returncode == 0
    assert bucket.contents() == {"refs/large": LARGE, "copy/large": LARGE}


@pytest.mark.parametrize("kind", ["replaced", "replaced-unchecked"])
def test_an_object_that_is_replaced_meanwhile_is_not_mixed(bucket, here, kind):
    bucket.fill({"large": LARGE})
    bucket.fail(f"GET large {kind} 1")
    with datasets.open(here, bucket.put("s3://lab/large")) as dataset:
        assert dataset._copy.read_bytes() == b"N" * len(LARGE)


@pytest.mark.parametrize(
    ("objects", "fault", "url", "said"),
    [
        ({}, "", "s3://lab/missing", "no such object"),
        ({}, "", "s3://other/x/", "404 NoSuchBucket"),
        ({}, "", "s3://a@b/x", "not s3://BUCKET/KEY"),
        ({"x/a": b"1", "x/a/b": b"2"}, "", "s3://lab/x", "both a file's and a directory's"),
        ({"x/" + "n" * 300: b"1"}, "", "s3://lab/x", "no file can have that name"),
        ({"x": LARGE}, "GET /x whole 99", "s3://lab/x", "another range"),
        ({"x": b"1"}, "GET /x busy 99", "s3://lab/x", "503 SlowDown"),
        ({"x": b"12"}, "GET /x cut 99", "s3://lab/x", "s3://lab/x: "),
        ({"x/a": b"1"}, "GET list-type late 99", "s3://lab/x/", "200 InternalError"),
        ({f"x/{n}": LARGE for n in range(4)}, "", "s3://lab/x", "larger than the store"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_put_that_fails_says_why_and_leaves_nothing(bucket, here, objects, fault, url, said):
    bucket.fill(objects)
    bucket.fail(fault)
    done = bucket.plasmid("put", url, AWS_MAX_ATTEMPTS="2")
    assert (done.returncode, done.stdout) == (1, "") and said in done.stderr, done.stderr
    wait_until_empty(here)


@pytest.mark.parametrize("fault", ["PUT partNumber=2 denied 9", "POST uploadId late 9"])
@pytest.mark.parametrize("source", ["calls", "calls/large"])
def test_an_upload_that_fails_leaves_the_bucket_as_it_was(bucket, here, scratch, fault, source):
    write_tree(scratch / "calls", {"large": LARGE, "small": b"1"})
    bucket.fill(before := {"calls": b"old"})
    bucket.fail(fault)
    name = datasets.put(here, scratch / source)
    assert bucket.plasmid("get", name, "-o", "s3://lab/calls", AWS_MAX_ATTEMPTS="2").returncode == 1
    assert bucket.contents() == before


@pytest.mark.parametrize("way", ["GET", "PUT"])
def test_a_signal_ends_a_stalled_transfer_and_leaves_nothing(bucket, here, way):
    bucket.fill(before := {"large": LARGE})
    bucket.fail(f"{way} /lab/ hang 1")
    words = (
        ["put", "s3://lab/large"] if way == "GET" else ["get", here.put(LARGE), "-o", "s3://lab/b"]
    )
    with running(*bucket.words(*words), env=bucket.environment) as transfer:
        wait_until(
            lambda: sum(it.startswith(way) for it in bucket.requests()) == 3, "it has stalled"
        )
        transfer.terminate()
        assert transfer.wait() == -signal.SIGTERM
    assert bucket.contents() == before and datasets.ls(here) == []


@pytest.mark.soak
def test_a_cancelled_upload_withdraws_a_claim_that_the_server_is_slow_to_write(
    bucket, here, scratch
):
    name = datasets.put(here, write_tree(scratch / "tree", {"a": b"1", "b": b"2"}))
    bucket.fail("PUT plasmid-upload held 1")
    with running(*bucket.words("get", name, "-o", "s3://lab/b"), env=bucket.environment) as upload:
        wait_until(lambda: any(it.startswith("PUT") for it in bucket.requests()), "it claims")
        upload.terminate()
        time.sleep(2)  # It looks for signals once a second.
        (bucket.home / "go-on").touch()
        assert upload.wait() == -signal.SIGTERM
    time.sleep(0.5)  # For a write that nobody awaited.
    assert bucket.contents() == {}


@pytest.mark.parametrize("variable", ["AWS_PROFILE", "AWS_DEFAULT_PROFILE"])
def test_the_files_are_read_as_the_aws_command_reads_them(bucket, variable):
    bucket.fill({"x": b"1"})
    config = f"""[default]
endpoint_url = http://127.0.0.1:9
[profile "our lab"]
endpoint_url = http://127.0.0.1:9
Max_Attempts = 1
services = ours
[services ours]
s3 =
; It comes before the profile's own.
  endpoint_url = {ENDPOINT}
sts =
  endpoint_url = http://127.0.0.1:9
"""
    keys = b"\xef\xbb\xbf[our lab]\nAWS_ACCESS_KEY_ID=dummy\naws_secret_access_key: dummy-secret\n"
    write_tree(bucket.home, {".aws/config": config.encode(), ".aws/credentials": keys})
    unset = dict.fromkeys([*KEYS, "AWS_ENDPOINT_URL"], "")
    bucket.put("s3://lab/x", **unset, **{variable: "our lab"})


def test_settings_come_from_the_usual_files_and_no_error_shows_a_credential(bucket):
    bucket.fill({"x": b"1"})
    files = {
        ".aws/config": f"""[default]
[profile lab]
region = eu-west-1
endpoint_url = {ENDPOINT}/
s3 =
  endpoint_url = nested, and skipped
[profile role]
role_arn = arn:aws:iam::1:role/x
""",
        ".aws/credentials": """[lab]
# aws_secret_access_key = old
aws_access_key_id=dummy
aws_secret_access_key = dummy-secret
aws_session_token = dummy/token+==
""",
    }
    write_tree(bucket.home, {name: text.encode() for name, text in files.items()})
    no_keys = dict.fromkeys(KEYS, "")
    bucket.put("s3://lab/x", AWS_PROFILE="lab", AWS_ENDPOINT_URL="", **no_keys)
    for variables, said in [
        (no_keys, "no AWS credentials were found"),
        (no_keys | {"AWS_PROFILE": "role"}, "export-credentials"),
        ({"AWS_PROFILE": "mistyped"}, "no profile that exists"),
        ({"AWS_SECRET_ACCESS_KEY": ""}, "both a key's id and its secret"),
        ({"AWS_SECRET_ACCESS_KEY": "dummy-2", "AWS_SESSION_TOKEN": "dummy-3"}, "check the cred"),
        ({"AWS_ENDPOINT_URL": "http://a:dummy@127.0.0.1:9000"}, "not http[s]://HOST"),
        ({"AWS_ENDPOINT_URL": "http://127.0.0.1:9", "AWS_MAX_ATTEMPTS": "1"}, "connect"),
    ]:
        done = bucket.plasmid("put", "s3://lab/x", **variables)
        assert done.returncode == 1 and said in done.stderr and "dummy" not in done.stderr, (
            done.stderr
        )
