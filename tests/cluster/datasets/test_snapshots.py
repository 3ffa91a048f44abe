"""A snapshot is a read-only `cp -RLp` in the node's memory, or else its source: promise 10e."""

import os
import re
import resource

import pytest

from sites import KINDS, OWNER, SHARERS, site_of
from support import acts_as_others, is_running, needs_user_namespaces, wait_until

REFERENCE = r"""
mkdir -p ref/sub/deep ref/empty elsewhere
seq 30000 >ref/genome.fa; echo alt >ref/genome.fa.alt; echo small >ref/sub/deep/small; : >ref/lock
printf '#!/bin/sh\necho ran\n' >ref/tool; chmod 755 ref/tool; chmod 444 ref/genome.fa.alt
seq 9000 >elsewhere/far; ln -s ../elsewhere/far ref/far; ln -s genome.fa ref/near
ln -s ../../elsewhere ref/sub/linked; ln ref/genome.fa ref/sub/hard; chmod g+w ref/genome.fa
for odd in 'a b\c' -n "$(printf 'new\nline')" "$(printf '\377')" '{REF}'
do echo odd >ref/"$odd"; done
touch -d @1000000000.123456789 ref/genome.fa ref/sub; ln -s ref latest
"""
LOOKS = r"""cd "$1"; find . -printf '%p %y %m %T@\n' | sort | cksum
find . -type f -exec cksum {} + | sort | cksum; ./tool"""
WHERE = "stat -fc%T"


@pytest.fixture(params=SHARERS)
def any_site(request, scratch):
    with site_of(request.param, scratch) as site:
        site.output(REFERENCE)
        yield site


@pytest.fixture
def site(scratch):
    with site_of(OWNER, scratch) as site:
        site.output(REFERENCE)
        yield site


def assert_is_master(site, why: str, before: str = "") -> None:
    done = site.sh(f"{before} plasmid run -s REF=ref -- echo {{REF}}")
    assert (done.returncode, done.stdout) == (0, f"{site.home}/ref\n"), done.stderr
    assert re.search(f"ref is read from its master copy: .*{why}", done.stderr), done.stderr


def test_a_snapshot_looks_like_a_read_only_copy_and_is_in_memory(any_site):
    any_site.output("cp -RLp ref copy; chmod -R a-w copy")
    copied = any_site.output('sh -ec "$1" sh copy; chmod -R u+w copy', LOOKS)
    assert any_site.output('plasmid run -s R=latest -- sh -ec "$1" sh {R}', LOOKS) == copied
    assert any_site.output(f"plasmid run -s R=ref -- {WHERE} {{R}}/far") == "tmpfs\n"


def test_jobs_and_open_datasets_share_one_copy(any_site):
    printed = any_site.python("""
        for source in "ref", datasets.put(plasmid.connect(), "ref"):
            with datasets.open(plasmid.connect(), source) as it, datasets.snapshot(source) as a:
                look = ["plasmid", "run", "-s", f"R={source}", "stat", "-c%i", "{R}/genome.fa"]
                with it.open("genome.fa") as file:
                    inodes = {os.fstat(file.fileno()).st_ino}
                inodes |= {(a / "genome.fa").stat().st_ino, int(subprocess.check_output(look))}
                print(len(inodes))""")
    assert printed.split() == ["1", "1"]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("options", ["-i ref", "--inputs ref elsewhere", "-s R=ref"])
def test_the_master_copy_and_the_commands_identity_stay_as_they_are(scratch, kind, options):
    """So no tool can lose a group or an access list, see a mount, or miss a lock."""
    look = """stat -c '%d %i %u %g' ref ref/genome.fa /etc/passwd; id; ulimit -n; ls /dev/fd/
        readlink /proc/self/ns/mnt /proc/self/ns/user; grep CapEff /proc/self/status
        flock -n ref/genome.fa true || echo locked"""
    with site_of(kind, scratch) as site:
        site.output(REFERENCE)
        alone, under = (
            site.sh(f'ulimit -Sn 100; flock ref/genome.fa {before} sh -c "$1"', look).stdout
            for before in ("", f"plasmid run {options} --")
        )
    assert under == alone and alone.endswith("locked\n")


def test_an_input_is_given_as_it_is_and_may_be_written(site):
    script = 'echo "$1" "$REF"; cd /; cat "$1.alt"; echo new >$REF; cat $REF'
    printed = site.output('plasmid run -i REF=latest/genome.fa -- sh -c "$1" sh {REF}', script)
    assert printed.split() == [f"{site.home}/latest/genome.fa"] * 2 + ["alt", "new"]
    site.output("mkdir year=2024; mkfifo pipe; plasmid run -i year=2024 --inputs pipe ref -- true")
    assert site.stat("datasets") == 0


def test_keys_are_a_snapshot_for_every_kind_of_user(any_site):
    any_site.output("mkdir -p s7/deep; cp ref/genome.fa s7/deep; plasmid jobs --new lab")
    any_site.output("plasmid run --job lab -o s7=s7 --names saved -- true")
    any_site.output("plasmid run -s R=plasmid://lab/s7 -- diff -r s7 {R}")
    assert any_site.stat("datasets") == 1


@pytest.mark.parametrize(
    ("options", "status", "said"),
    [
        ("-i missing", 125, "missing: No such file"),
        ("-s R=missing", 125, "missing: No such file"),
        ("-s R=ref/genome.fa", 125, "whole directory"),
        ("-s R=gs://bucket/refs", 125, "is of a directory, a put, s3"),
        ("-s R=plasmid://job/refs", 125, "no job has the id or label"),
        ("-s R=. -o OUT=ref/out", 125, "must not change"),
        ("-s R=ref >ref/log", 125, "ref/log is in ref"),
        ("-s ref", 2, "is not NAME="),
        ("-s R=ref -i R=ref", 2, "a name of its own"),
        ("-i ref --no-mount", 2, "--no-mount has gone.*--snapshot"),
        ("-i ref --writable ref/lock", 2, "--writable has gone.*--snapshot"),
    ],
)
def test_what_cannot_be_given_is_refused_before_the_command_runs(site, options, status, said):
    done = site.sh(f"plasmid run {options} -- echo ran")
    assert (done.returncode, done.stdout) == (status, "") and re.search(said, done.stderr)


def test_a_snapshot_cannot_be_written(any_site):
    for source in ("ref", "$(plasmid put ref)"):
        for deed in ("echo 1 >$R/genome.fa", "touch $R/new", "rm -f $R/near", "touch $R/../x"):
            done = any_site.sh(f'plasmid run -s R={source} -- sh -c "$1"', deed)
            assert done.returncode in (1, 2) and "plasmid run" not in done.stderr


@pytest.mark.parametrize(
    ("making", "why"),
    [
        ("ln -s nothing ref/sub/x", "No such file"),
        ("ln -s x ref/sub/x", "Too many levels"),
        ("ln -s .. ref/sub/x", "a directory that it is in"),
        ("ln -s .. ref/x", "a directory that it is in"),
        ("ln -s /dev/null ref/x", "neither a file nor a directory"),
        ("mkfifo ref/x", "neither a file nor a directory"),
        ("mkdir -m0 ref/lost+found", "Permission denied"),
        ("chmod 0 ref/lock", "Permission denied"),
        ("chmod u+s ref/tool", "set-uid"),
        ("ln -s /proc/version ref/x", "may hide a change"),
        ("rm ref/far ref/near ref/sub/linked; truncate -s 99M ref/x", "can never fit"),
        ("truncate -s 99M elsewhere/far", "no room"),
    ],
)
def test_a_directory_that_cannot_be_copied_whole_is_given_as_it_is(site, making, why):
    site.output(making)
    assert_is_master(site, why)
    site.output("chmod -R u+rX ref")  # So that it can be removed.
    assert site.stat("dataset_read_bytes") == 0


def test_an_empty_directory_has_a_snapshot(site):
    assert site.output(f"plasmid run -s R=ref/empty -- sh -c 'ls -A $R; {WHERE} $R'") == "tmpfs\n"


@acts_as_others
def test_root_gets_the_source_or_a_private_copy_since_it_could_write_the_nodes(scratch):
    with site_of("this user", scratch) as site:
        site.output(REFERENCE)
        assert_is_master(site, "--immutable-datasets")
        assert site.stat("dataset_read_bytes") == 0
        done = site.sh("plasmid run -s P=$(plasmid put ref) -- sh -c 'echo $P; $P/tool'")
        assert re.fullmatch(f"{scratch}/tmp/.*/ref\nran\n", done.stdout)
        assert "private copy" in done.stderr and not os.listdir(scratch / "tmp")


def test_each_file_takes_a_descriptor_but_only_the_hard_limit_counts(any_site, request):
    any_site.output("for n in $(seq 300); do echo $n >ref/$n; done")
    look = f"plasmid run -s R=ref -- sh -c '{WHERE} $R/300; ulimit -Sn'"
    assert any_site.output(f"ulimit -Sn 64; {look}") == "tmpfs\n64\n"
    if "immutable" in request.node.name:
        assert any_site.output(f"ulimit -n 64; {look}") == "tmpfs\n64\n"
    else:
        assert_is_master(any_site, "ulimit -Hn", "touch ref/1; ulimit -n 200;")
        assert any_site.stat("datasets") == 1
        done = any_site.sh("ulimit -n 200; plasmid run -s P=$(plasmid put ref) -- cat {P}/300")
        assert done.stdout == "300\n" and "private copy" in done.stderr


def test_a_snapshot_takes_few_of_its_programs_descriptors(site):
    site.output("for n in $(seq 300); do echo $n >ref/$n; done")
    script = """
        ours, theirs = os.pipe()
        with datasets.snapshot("ref"):
            os.close(theirs)
            print(os.read(ours, 1), len(os.listdir("/dev/fd")) < 30)"""
    assert site.python(script) == "b'' True\n"


@needs_user_namespaces
def test_programs_can_be_run_though_dev_shm_allows_none(site):
    script = f"""export PLASMID_SOCKET=$PWD/own
        plasmid node --store 8MiB --listen 127.0.0.1:0 --socket own --exit-with $$ 2>log &
        until test -S own; do sleep 0.01; done
        plasmid run -s R=ref -s E=elsewhere -i P=$(plasmid put ref) -- \\
            sh -ec '$R/tool; $P/tool; {WHERE} $E'"""
    outer = (
        'mount -t tmpfs -o noexec x /dev/shm; exec unshare --map-user=7 --map-group=7 sh -ec "$0"'
    )
    done = site.sh('unshare -rm sh -ec "$1" "$2"', outer, script)
    assert done.stdout.split() == ["ran", "ran", "tmpfs"] and "noexec" in done.stderr, done.stderr


def test_runs_can_be_nested_and_can_put_a_part_of_a_snapshot(any_site):
    inner = f"plasmid run -s R=ref -i P=$(plasmid put $OUTER/sub) -- sh -c '{WHERE} $R $P $OUTER'"
    assert any_site.output('plasmid run -s OUTER=ref -- sh -c "$1"', inner).split() == ["tmpfs"] * 3


def test_a_directory_has_its_present_time(site):
    look = "plasmid run -s R=ref -- stat -c%Y {R}/empty"
    site.output(look)
    assert site.output(f"touch -d @1000 ref/empty; {look}; {look}") == "1000\n1000\n"
    assert site.stat("datasets") == 2


def test_a_run_does_not_wait_for_the_room_that_its_own_snapshots_hold(site):
    site.output("for n in 1 2 3; do mkdir $n; truncate -s 25M $n/shard; done")
    sources = "-s A=1 -s AGAIN=1 -s B=2 -s P=$(plasmid put 3)"
    done = site.sh(f"plasmid run {sources} -- {WHERE} {{P}} {{A}} {{AGAIN}} {{B}}")
    assert [word == "tmpfs" for word in done.stdout.split()] == [True, True, True, False]


@pytest.mark.parametrize("kind", ["path", "put"])
@pytest.mark.parametrize("end", ["evicted", "killed"])
def test_what_a_command_leaves_running_keeps_its_files_until_it_ends(site, kind, end):
    source = "ref" if kind == "path" else site.output("plasmid put ref").strip()
    left = "echo $R; (read _ <go; cat $R/sub/deep/small >new; mv new seen) >/dev/null 2>&1 &"
    path = site.output('mkfifo go; plasmid run -s R=$1 -- sh -c "$2"', source, left).strip()
    if end == "killed":
        site.node.kill(), site.node.wait()
        site.output("plasmid sweep")
    else:
        fill = "python3 -c 'import plasmid; plasmid.connect().put(bytes(255 << 18), timeout=1)'"
        need = fill if kind == "path" else f"plasmid free {source}"
        wait_until(lambda: site.sh(need) and site.stat("datasets") == 0, "the node wants the room")
    site.output("echo >go")
    wait_until((site.home / "seen").exists, "it has looked")
    assert (site.home / "seen").read_text() == "small\n"
    wait_until(lambda: not os.path.exists(path), "the files have gone")


@acts_as_others
def test_what_is_left_running_keeps_a_private_copy_too(scratch):
    left = "(read _ <go; cat $P >new; mv new seen) >/dev/null 2>&1 &"
    with site_of("this user", scratch) as site:
        site.output('mkfifo go; plasmid run -i P=$(echo 1 | plasmid put -) -- sh -c "$1"', left)
        site.output("plasmid sweep; echo >go")
        wait_until(lambda: not os.listdir(scratch / "tmp"), "the copy has gone")
        assert (site.home / "seen").read_text() == "1\n"


def test_kill_9_ends_the_command_and_leaves_no_pin(site):
    script = "exec plasmid run -s R=ref -i P=$(plasmid put ref) sh -c 'echo $$; exec sleep 999'"
    with site.started(script) as job:
        command = int(job.stdout.readline())
        job.kill()
        wait_until(lambda: not is_running(command), "the command has gone")
    wait_until(lambda: not os.listdir(site.home / "../tmp"), "its directory has gone")
    wait_until(lambda: site.stat("workers") == 1, "its connection has gone")


@pytest.mark.parametrize("source", ["ref", "$(plasmid put ref)"])
def test_an_output_that_links_into_a_snapshot_is_saved_in_that_snapshots_room(site, source):
    site.output("truncate -s 40M ref/large")
    script = "mkdir -m700 out; truncate -s 20M out/large; ln -s $R/sub out/sub; ln -s $R/tool out"
    if source == "ref":
        script += "; truncate -s 30M out/large"
    site.output(f'plasmid run -s R={source} -o OUT=out --names names -- sh -c "$1"', script)
    printed = site.output("""plasmid get $(cut -d= -f2 names) -o got
        diff -r got/sub ref/sub; got/tool; stat -c%a got; plasmid ls --json""")
    assert printed.startswith("ran\n700\n") and f'"{site.home}/out"' in printed
    assert not os.listdir(site.home / "../tmp")


def test_python_takes_snapshots_with_a_store_or_without_and_under_asyncio(site):
    script = """
        import asyncio, warnings
        with datasets.snapshot(plasmid.connect(), "ref") as one, datasets.snapshot("latest") as two:
            print(one == two, one.is_relative_to("/dev/shm"), (one / "sub/deep/small").read_text())
        async def look():
            async with await plasmid.aio.connect() as store, store.snapshot("ref") as path:
                print(path == one)
                os.utime("ref/lock")
        try:
            asyncio.run(look())
        except plasmid.InvalidArgument as error:
            print("lock changed" in str(error))
        os.mkfifo("ref/pipe")
        with warnings.catch_warnings(record=True) as said, datasets.snapshot("ref") as path:
            print(path.name, "pipe" in str(said[0].message), said[0].category.__name__)
        print(hasattr(datasets, "cover"))"""
    expected = "True True small True True ref True RuntimeWarning False"
    assert site.python(script).split() == expected.split()


def test_a_forked_child_may_leave_the_block_of_its_parents_snapshot(site):
    script = """
        with datasets.snapshot("ref") as path:
            if child := os.fork():
                print(os.waitpid(child, 0)[1], (path / "genome.fa.alt").read_text())"""
    assert site.python(script).split() == ["0", "alt"]


@needs_user_namespaces
@pytest.mark.parametrize("kind", SHARERS[:2])
def test_a_container_with_its_own_dev_shm_can_put_get_and_run(scratch, kind):
    script = """name=$(plasmid put ref); plasmid get $name -o got; diff -r got ref
        plasmid get $(plasmid put ref/tool) -o tool; ./tool; stat -c%a got/private
        plasmid run -s R=ref -s P=$name -o OUT=out --names names \\
            sh -ec 'diff -r $R $P; ln -s $P/far out'
        plasmid get $(cut -d= -f2 names) | tail -1"""
    with site_of(kind, scratch) as site:
        site.output(f"{REFERENCE} cd ref; touch $(seq -f %0200g 300); install -m600 far private")
        site.options["env"]["PLASMID_NODE_UID"] = "65534"
        done = site.sh('bwrap --dev-bind / / --tmpfs /dev/shm sh -ec "$1"', script)
        assert done.stdout.split() == ["ran", "600", "9000"], done.stderr
        assert done.stderr.count("is read from") == 2 and not os.listdir(scratch / "tmp")


@pytest.mark.parametrize("kind", SHARERS[1:])
def test_a_great_many_small_files_all_come_from_one_copy_in_memory(scratch, kind):
    """Without --immutable-datasets, the usual hard limit on descriptors is what bounds them."""
    count = (
        min(100_000, resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 100)
        if kind != SHARERS[2]
        else 100_000
    )
    make = """
        for n in range(int(sys.argv[1])):
            os.makedirs(directory := f"many/{n % 3}", exist_ok=True)
            with open(f"{directory}/{n}", "w") as file: file.write(f"{n}\\n")"""
    read = """import os, sys, zlib
devices, crc, inodes = set(), 0, 0
for directory, _, names in os.walk(sys.argv[1]):
    for name in names:
        file = os.open(f"{directory}/{name}", os.O_RDONLY)
        devices.add((status := os.fstat(file)).st_dev)
        crc, inodes = zlib.crc32(os.read(file, 99), crc), inodes + status.st_ino
        os.close(file)
print(crc, devices == {os.stat("/dev/shm").st_dev}, inodes)"""
    with site_of(kind, scratch, store="768MiB") as site:
        site.python(make, count)
        crc, is_in_memory, _ = site.output('python3 -c "$1" many', read).split()
        assert is_in_memory == "False"
        jobs = (
            'job() { plasmid run -s M=many -- python3 -c "$1" {M}; }; job "$1" & job "$1"; wait $!'
        )
        first, second = site.output(jobs, read).splitlines()
        assert first == second and first.split()[:2] == [crc, "True"]
