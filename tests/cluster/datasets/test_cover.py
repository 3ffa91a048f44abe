"""A tool under `plasmid run` gets the same result as without it, and gets it from memory."""

import os
import shutil

import pytest

from sites import KINDS, LAB, site_of
from support import is_running, wait_until

MANY = 4200  # More files than get a mount each.
REFERENCE = """
mkdir -p ref/sub/deep ref/empty elsewhere
seq 30000 >ref/genome.fa; echo alt >ref/genome.fa.alt; echo small >ref/sub/deep/small; : >ref/lock
printf '#!/bin/sh\\necho ran\\n' >ref/tool; chmod 755 ref/tool; chmod 444 ref/genome.fa.alt
seq 9000 >elsewhere/far; ln -s ../elsewhere/far ref/far; ln -s genome.fa ref/near
ln -s nothing ref/dangling; ln -s .. ref/sub/up; ln ref/genome.fa ref/sub/hard
echo odd >'ref/a b\\c'; touch -d @1000000000.123456789 ref/genome.fa ref/sub; chmod 750 ref/sub
ln -s ref latest
"""
FILL = f"cd ref/sub; for n in $(seq {MANY}); do echo $n >$n; done"
TOOLS = """
find ref -printf '%p %y %m %T@ %l\\n'; find ref -type f -printf '%s\\n' -exec cat {} + | cksum
tar --owner=0 --group=0 --numeric-owner -cf - ref | cksum
cp -a ref copy; find copy -printf '%p %y %m %T@ %l\\n' | sort; rm -r copy
realpath ref/genome.fa latest/near ref/far; ref/tool; cat latest/sub/up/genome.fa.alt
ln -sr ref/genome.fa staged; readlink staged; rm staged
"""
WHERE = "stat -fc%T"


@pytest.fixture(params=KINDS)
def any_site(request, scratch):
    with site_of(request.param, scratch) as site:
        site.output(REFERENCE)
        yield site


@pytest.fixture
def site(scratch):
    with site_of("ordinary user" if os.geteuid() == 0 else "this user", scratch) as site:
        site.output(REFERENCE)
        yield site


def in_memory(site, options: str, *paths: str) -> list[bool]:
    printed = site.output(f'plasmid run {options} -- {WHERE} "$@"', *paths)
    return [line == "tmpfs" for line in printed.splitlines()]


@pytest.mark.parametrize("fill", ["", FILL], ids=["file by file", "whole"])
def test_tools_get_the_same_results_from_memory(any_site, fill):
    any_site.output(fill)
    assert any_site.output('plasmid run -i ref -- sh -ec "$1"', TOOLS) == any_site.output(TOOLS)
    assert all(in_memory(any_site, "-i ref", "ref/genome.fa", "ref/sub/deep/small", "ref/far"))
    assert in_memory(any_site, "-i ref", "ref/sub") == [bool(fill)]


def test_files_that_their_group_may_write_come_from_memory_too(any_site):
    any_site.output("chmod -R g+w ref")
    assert in_memory(any_site, "-i ref", "ref/genome.fa") == [True]


def test_a_name_is_the_masters_own_and_its_neighbours_are_found(site):
    script = 'cd /; echo "$1" "$REF"; cat "$1.alt"'
    printed = site.output('plasmid run -i REF=latest/genome.fa -- sh -c "$1" sh {REF}', script)
    assert printed.split() == [f"{site.home}/latest/genome.fa"] * 2 + ["alt"]
    assert in_memory(site, "-i latest/genome.fa", "ref/genome.fa", "ref/tool") == [True, False]


def test_a_path_may_have_an_equals_sign_and_inputs_may_be_listed(site):
    site.output("mkdir year=2024; echo 1 >year=2024/part; mkfifo pipe")
    assert in_memory(site, "-i year=2024", "year=2024/part") == [True]
    listed = "--inputs ref/tool year=2024 pipe ref ref/sub ref --inputs"
    assert all(in_memory(site, listed, "year=2024/part", "ref/tool", "ref/sub/deep/small"))


@pytest.mark.parametrize("options", ["", "--no-mount"])
def test_a_missing_input_is_an_error(site, options):
    done = site.sh(f"plasmid run {options} -i missing -- echo ran")
    assert (done.returncode, done.stdout) == (125, "") and "missing: No such file" in done.stderr


def test_a_covered_file_cannot_be_changed_but_an_index_can_be_written_beside_it(any_site):
    for deed in ("echo 1 >ref/genome.fa", "chmod 600 ref/genome.fa", "rm ref/genome.fa"):
        assert any_site.sh('plasmid run -i ref -- sh -c "$1"', deed).returncode in (1, 2)
    any_site.output("plasmid run -i ref -- sh -c 'wc -l <ref/genome.fa >ref/genome.fa.fai'")
    assert (any_site.home / "ref/genome.fa.fai").read_text() == "30000\n"


def test_outputs_and_logs_inside_an_input_can_be_written(site):
    site.output(FILL + "; echo old | tee out deep/log >deep/other")
    script = "for each in out deep/other new; do echo new >ref/sub/$each; done; echo logged"
    options = "-i ref -o OUT=ref/sub/out --writable ref/sub/deep/other --names names"
    done = site.sh(f'plasmid run {options} -- sh -ec "$1" >>ref/sub/deep/log', script)
    assert done.returncode == 0 and "is read from its master copy" in done.stderr
    assert site.output("cd ref/sub; cat out deep/other new deep/log").split() == [
        *["new"] * 3, "old", "logged"
    ]  # fmt: skip


def test_the_working_directory_is_not_covered_whole_but_a_large_one_under_it_can_be(site):
    site.output(FILL)
    script = f"touch made empty/made; {WHERE} sub/1 sub genome.fa"
    done = site.sh('cd ref; plasmid run -i . -i sub -- sh -ec "$1"', script)
    assert done.stdout.split() == ["tmpfs"] * 3 and "name its large directories" in done.stderr


def test_a_tool_that_stays_on_one_filesystem_finds_every_file(site):
    site.output(FILL + "; mkfifo ../pipe")
    script = "find ref -xdev | wc -l"
    assert site.sh('plasmid run -i ref -- sh -c "$1"', script).stdout == site.output(script)


@pytest.mark.parametrize("fill", ["", FILL], ids=["file by file", "whole"])
@pytest.mark.parametrize(
    ("change", "status"),
    [
        ("echo other >ref/sub/deep/small", 125),
        ("echo other >new; mv new ref/sub/deep/small", 125),
        ("rm ref/sub/deep/small", 125),
        ("touch ref/sub/deep/small", 125),
        ("chmod 600 ref/sub/deep/small", 125),
        (
            "s=ref/sub/deep/small; touch -r $s t; echo SMALL >$s; touch -r t $s",
            125,
        ),
        ("s=ref/sub/deep/small; echo SMALL >new; touch -r $s new; mv new $s", 125),
        ("ln ref/genome.fa backup; echo 1 >ref/lock", 0),
    ],
    ids=[
        "written",
        "replaced",
        "removed",
        "touched",
        "closed",
        "with its old time",
        "replaced with its old time",
        "linked",
    ],
)
def test_a_command_fails_if_a_covered_file_has_changed_under_it(site, fill, change, status):
    site.output(fill)
    with site.started("exec plasmid run -i ref -o OUT=out -- sh -c 'echo | tee out; cat'") as job:
        job.stdout.readline()
        site.output(change)
        said = job.communicate()[1]
    assert job.returncode == status, said
    assert ("small changed" in said, "OUT=" in said) == (bool(status), not status)


def test_a_master_that_cannot_be_looked_at_for_a_while_has_not_changed(site):
    script = """import os, plasmid
with plasmid.datasets.cover(plasmid.connect(), "ref/genome.fa") as cover:
    os.chmod("ref", 0)
    program = cover.popen(["true"])
    os.chmod("ref", 0o755)
    program.wait(), cover.check()"""
    site.output('python3 -c "$1"', script)


def test_without_mounts_a_command_reads_the_master_and_is_told_so(site):
    """No further user namespace can be made in this one."""
    closed = 'echo 0 >/proc/sys/user/max_user_namespaces; exec setpriv --bounding-set=-all "$@"'
    script = f"gzip ref/genome.fa.alt; {WHERE} ref/tool $PUT; cat $PUT/far"
    done = site.sh(
        'unshare -r sh -c "$1" sh plasmid run -i ref -i PUT=$(plasmid put elsewhere) -- sh -c "$2"',
        closed,
        script,
    )
    assert done.returncode == 0 and "read from their master copies" in done.stderr, done.stderr
    assert "tmpfs" not in done.stdout and done.stdout.endswith("\n9000\n")
    assert (site.home / "ref/genome.fa.alt.gz").exists() and not os.listdir(site.home / "../tmp")


def test_an_input_that_finds_no_room_is_read_from_its_master(site):
    done = site.sh("truncate -s 100M large; plasmid run -i large -- wc -c large")
    assert (done.returncode, done.stdout) == (0, f"{100 << 20} large\n")
    assert "large is read from its master copy" in done.stderr


def test_set_uid_programs_have_a_way_out_of_the_user_namespace(site):
    if os.geteuid() != 0 or os.statvfs(site.home).f_flag & os.ST_NOSUID:
        pytest.skip("cannot make a program that runs as another user")
    os.chown(program := shutil.copy("/usr/bin/id", site.home), LAB, LAB)
    os.chmod(program, 0o4755)
    assert site.output("plasmid run --no-mount -i ref -- sh -c './id -u'") == f"{LAB}\n"
    done = site.sh("plasmid run -i ref -- ./id -u")
    assert done.stdout == f"{LAB}\n" and "would lose its privileges" in done.stderr


def test_a_command_keeps_its_identity_and_gains_no_capability(any_site):
    if os.geteuid() == 0:
        (shared := any_site.home / "shared").write_text("for the lab\n")
        os.chown(shared, 0, LAB)
        shared.chmod(0o640)
    script = "id -u; id -g; grep CapEff /proc/self/status; ulimit -n; cat shared 2>&1; ls /dev/fd/"
    alone = any_site.output('ulimit -Sn 100; sh -c "$1"', script)
    assert any_site.output('ulimit -Sn 100; plasmid run -i ref -- sh -c "$1"', script) == alone


def test_results_can_be_written_to_a_directory_of_another_of_the_users_groups(site):
    site.options["extra_groups"] = [LAB]
    site.options["env"]["PLASMID_HIDE_GROUPS"] = "1"
    if os.geteuid() != 0:
        pytest.skip("only root can make another user's directory")
    (shared := site.home / "shared").mkdir()
    os.chown(shared, 0, LAB)
    shared.chmod(0o2770)
    site.output("plasmid run -i ref -- sh -ec 'mkdir shared/new; cp -r ref shared/new'")
    assert (shared / "new/ref/genome.fa").stat().st_gid == LAB


def test_a_private_file_keeps_its_mode_and_can_be_read(any_site):
    script = "chmod 600 $1; plasmid run -i ref -- sh -c 'stat -c%a $0; wc -l <$0' $1"
    done = any_site.sh(script, "ref/genome.fa")
    assert (done.returncode, done.stdout) == (0, "600\n30000\n")


def test_runs_can_be_nested(any_site):
    inner = f"plasmid run -i ref -i elsewhere -i PUT=$0 -- sh -c '{WHERE} ref/tool $PUT $OUTER'"
    script = 'put=$(plasmid put elsewhere); plasmid run -i ref -i OUTER=$put -- sh -c "$1" $put'
    assert any_site.output(script, inner).split() == ["tmpfs"] * 3


def test_more_inputs_than_the_soft_limit_on_descriptors(site):
    site.output("for n in $(seq 70); do echo $n >$n.in; done; touch -d @1000 *.in")
    script = f"ulimit -Sn 50; plasmid run --inputs *.in -- {WHERE} *.in"
    assert site.output(script).split() == ["tmpfs"] * 70


def test_files_that_an_engine_stages_as_links_share_one_copy(site):
    """As Nextflow does, in a directory for each task."""
    script = """for task in 1 2; do mkdir $task; (cd $task; ln -s "$OLDPWD"/ref/genome.* .
        plasmid run --inputs genome.* -- stat -Lc '%d %i' genome.fa); done
        stat -c '%d %i' ref/genome.fa"""
    first, second, master = site.output(script).splitlines()
    assert first == second != master


def test_a_process_that_is_left_behind_sees_the_master_and_keeps_no_memory(site):
    site.output(FILL + "; mkfifo ../../go")
    left = f"(read -r _ <go; {WHERE} ref/sub/1 ref/tool >seen.new; mv seen.new seen) >&- 2>&- &"
    site.output('plasmid run -i ref -- sh -c "$1"; echo >go', left)
    wait_until((site.home / "seen").exists, "it has looked")
    assert (site.home / "seen").read_text() == site.output(f"{WHERE} ref/sub/1 ref/tool")


def test_kill_9_ends_a_command_in_a_user_namespace_and_leaves_nothing(site):
    script = (
        "exec plasmid run -i ref -i P=$(plasmid put elsewhere) -- sh -c 'echo $$; exec sleep 999'"
    )
    with site.started(script) as job:
        command = int(job.stdout.readline())
        job.kill()
        wait_until(lambda: not is_running(command), "the command has gone")
    wait_until(lambda: not os.listdir(site.home / "../tmp"), "the put's place has gone")


def test_a_put_is_read_only_even_for_root_and_is_not_there_for_others(any_site):
    script = f"{WHERE} $P/far; touch $P/index; chmod u+w $P/far; touch $P/../x; echo $P; read _"
    with any_site.started(
        f"exec plasmid run -i P=$(plasmid put elsewhere) -- sh -c '{script}'"
    ) as job:
        assert job.stdout.readline() == "tmpfs\n"
        assert not os.path.lexists(job.stdout.readline().strip())
        assert job.communicate("\n")[1].count("Read-only file system") == 3


def test_a_mount_inside_an_input_is_read_as_it_is(site):
    script = """mount -t tmpfs x ref/empty; echo inner >ref/empty/file
        mount --bind elsewhere ref/sub
        plasmid run -i ref -- cat ref/empty/file ref/sub/far ref/genome.fa | cksum
        cat ref/empty/file ref/sub/far ref/genome.fa | cksum"""
    covered, alone = site.output('unshare -rm sh -ec "$1"', script).splitlines()
    assert covered == alone


def test_programs_can_be_run_though_dev_shm_allows_none(site):
    script = f"""mount -t tmpfs -o noexec x /dev/shm; export PLASMID_SOCKET=$PWD/own
        plasmid node --store 8MiB --listen 127.0.0.1:0 --socket own --exit-with $$ 2>log &
        until test -S own; do sleep 0.01; done; cp /bin/echo ref
        plasmid run -i ref -- sh -ec 'ref/tool; ref/echo too; {WHERE} ref/genome.fa'"""
    done = site.sh('unshare -rm sh -ec "$1"', script)
    assert done.stdout.split() == ["ran", "too", "tmpfs"] and "cannot be covered" in done.stderr


@pytest.mark.parametrize("kind", KINDS[1:])
def test_a_hundred_thousand_small_files_all_come_from_one_copy_in_memory(scratch, kind):
    make = """import os
for n in range(100_000):
    os.makedirs(directory := f"many/{n % 3}", exist_ok=True)
    with open(f"{directory}/{n}", "w") as file: file.write(f"{n}\\n")"""
    read = """import os, zlib
devices, crc, inodes = set(), 0, 0
for directory, _, names in os.walk("many"):
    for name in names:
        file = os.open(f"{directory}/{name}", os.O_RDONLY)
        devices.add((status := os.fstat(file)).st_dev)
        crc, inodes = zlib.crc32(os.read(file, 99), crc), inodes + status.st_ino
        os.close(file)
print(crc, devices == {os.stat("/dev/shm").st_dev}, inodes)"""
    with site_of(kind, scratch, store="768MiB") as site:
        site.output('python3 -c "$1"', make)
        crc, is_in_memory, _ = site.output('python3 -c "$1"', read).split()
        assert is_in_memory == "False"
        jobs = 'job() { plasmid run -i many -- python3 -c "$1"; }; job "$1" & job "$1"; wait $!'
        first, second = site.output(jobs, read).splitlines()
        assert first == second and first.split()[:2] == [crc, "True"]
