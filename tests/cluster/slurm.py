"""A real Slurm, whose machines are namespaces that reach nothing but each other."""

import contextlib
import os
import pwd
import subprocess
from collections.abc import Iterator
from pathlib import Path

from support import run, wait_until
from watching import running

USER = "nobody"
SETTINGS = """
ClusterName=test
SlurmctldHost=m1(10.0.0.1)
SlurmUser={user}
AuthInfo=socket={home}/munge.sock
StateSaveLocation={home}
SlurmdSpoolDir={home}/spool-%n
SlurmctldPidFile={home}/slurmctld.pid
SlurmdPidFile={home}/slurmd-%n.pid
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=256
PropagateResourceLimits=NONE
NodeName=m[1-{machines}] NodeAddr=10.0.0.[1-{machines}] CPUs=8 RealMemory=4096
PartitionName=all Nodes=ALL Default=YES
"""
ENFORCEMENT = "CgroupPlugin=cgroup/v1\nConstrainRAMSpace=yes\nConstrainSwapSpace=yes\n"

# Each has a /tmp of its own but for the home, and like Debian resolves its own name to loopback.
MACHINE = """
ip link set lo up && hostname m$1
printf '127.0.0.1 localhost\\n127.0.1.1 m%s\\n10.0.0.1 m1\\n10.0.0.2 m2\\n' $1 |
    sed "/^10.* m$1$/d" > "$0/hosts-$1"
mount --bind "$0/hosts-$1" /etc/hosts
mount --bind "$0" /mnt && mount -t tmpfs tmp /tmp && mkdir -p "$0" && mount --move /mnt "$0"
if [ -n "$2" ]; then
    mount -t tmpfs cgroups /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory
    mount -t cgroup -o memory memory /sys/fs/cgroup/memory
fi
echo && exec cat
"""


def _start_machine(stack: contextlib.ExitStack, home: Path, number: int, cgroup: Path | None):
    """Gives its first process's id, and the words that run a command there as root."""
    join = []
    if cgroup:  # Slurm takes this group for the root of the hierarchy.
        (own := cgroup / f"m{number}").mkdir()
        stack.callback(_remove_cgroup, own)
        join = ["sh", "-c", f'echo $$ > {own}/cgroup.procs && exec "$@"', "sh"]
    spaces = ["--net", "--uts", "--mount", "--cgroup"]
    script = ["sh", "-ec", MACHINE, home, number, "cgroups" if cgroup else ""]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    first = stack.enter_context(running(*join, "unshare", *spaces, *script, **pipes))
    assert first.stdout.readline()
    return first.pid, [*join, "nsenter", f"--target={first.pid}", *spaces, "env", "-C", str(home)]


def _remove_cgroup(group: Path) -> None:
    for path, _, _ in os.walk(group, topdown=False):
        members = Path(path, "cgroup.procs")
        wait_until(lambda members=members: not members.read_text(), "Slurm's processes have ended")
        os.rmdir(path)


def _wire(machines: list) -> None:
    (_, first), (last_pid, _) = machines[0], machines[-1]
    pair = ["ip", "link", "add", "net1", "type", "veth", "peer", "net2", "netns", last_pid]
    run(*first, *pair, check=True)
    for number, (_, enter) in enumerate(machines, 1):
        up = f"ip address add 10.0.0.{number}/24 dev net{number} && ip link set net{number} up"
        run(*enter, "sh", "-c", up, check=True)


@contextlib.contextmanager
def start_slurm(home: Path, machines: int = 1, cgroup: Path | None = None) -> Iterator[list[str]]:
    """Gives the words that run a command there as USER, with `home` as its home and its path.

    There are one or two `machines`. Inside a memory `cgroup` of version 1, limits are enforced.
    """
    user = pwd.getpwnam(USER)
    settings = SETTINGS.format(user=USER, home=home, machines=machines)
    (home / "slurm.conf").write_text(settings + ("TaskPlugin=task/cgroup\n" if cgroup else ""))
    (home / "cgroup.conf").write_text(ENFORCEMENT)
    (home / "munge.key").write_bytes(os.urandom(32))
    (home / "munge.key").chmod(0o600)
    home.chmod(0o755)
    for path in (home, *home.iterdir()):
        os.chown(path, user.pw_uid, user.pw_gid)

    with contextlib.ExitStack() as daemons:
        started = [_start_machine(daemons, home, n + 1, cgroup) for n in range(machines)]
        _wire(started)
        environment = ["env", "-i", f"HOME={home}", f"PATH={home}:/usr/sbin:/usr/bin"]
        environment += [f"SLURM_CONF={home}/slurm.conf"]
        become = ["setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
        as_user = [*started[0][1], *become, *environment]
        files = {"socket": "sock", "key-file": "key", "pid-file": "pid", "seed-file": "seed"}
        flags = [f"--{flag}={home}/munge.{suffix}" for flag, suffix in files.items()]
        daemons.enter_context(running(*as_user, "munged", "--foreground", *flags))
        wait_until((home / "munge.sock").exists, "munge is up")
        daemons.enter_context(running(*as_user, "slurmctld", "-D"))
        wait_until(lambda: "UP" in run(*as_user, "scontrol", "ping").stdout, "slurmctld is up")
        for number, (_, enter) in enumerate(started, 1):
            daemons.enter_context(running(*enter, *environment, "slurmd", "-D", f"-Nm{number}"))
        states = [*as_user, "sinfo", "-h", "-o%t"]
        wait_until(lambda: run(*states).stdout == "idle\n", "each slurmd is up")
        try:
            yield as_user
        finally:
            run(*as_user, "scancel", "--user", USER)
            wait_until(lambda: not run(*as_user, "squeue", "-h").stdout, "its jobs have ended")


def one_machine_slurm(home: Path) -> contextlib.AbstractContextManager[list[str]]:
    return start_slurm(home)
