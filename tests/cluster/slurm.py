"""A real Slurm of one machine, run by an ordinary user in a namespace with only loopback."""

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
SlurmctldHost=localhost
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={home}/munge.sock
StateSaveLocation={home}
SlurmdSpoolDir={home}
SlurmctldPidFile={home}/slurmctld.pid
SlurmdPidFile={home}/slurmd.pid
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
NodeName=localhost
PartitionName=all Nodes=ALL Default=YES
"""


@contextlib.contextmanager
def one_machine_slurm(home: Path) -> Iterator[list[str]]:
    """Gives the words that run a command there as USER, with `home` as its home and its path."""
    user = pwd.getpwnam(USER)
    (home / "slurm.conf").write_text(SETTINGS.format(user=USER, home=home))
    (home / "munge.key").write_bytes(os.urandom(32))
    (home / "munge.key").chmod(0o600)
    home.chmod(0o755)
    for path in (home, *home.iterdir()):
        os.chown(path, user.pw_uid, user.pw_gid)

    with contextlib.ExitStack() as daemons:
        # Slurm resolves no names on a machine whose only address is 127.0.0.1.
        isolate = "ip link set lo up && ip address add 127.0.0.2 dev lo && hostname localhost"
        isolate += " && echo && exec cat"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        space = daemons.enter_context(
            running("unshare", "--net", "--uts", "sh", "-c", isolate, **pipes)
        )
        assert space.stdout.readline()
        as_user = [
            *("nsenter", f"--target={space.pid}", "--net", "--uts", f"--wd={home}"),
            *("setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"),
            *("env", "-i", f"HOME={home}", f"PATH={home}:/usr/sbin:/usr/bin"),
            f"SLURM_CONF={home}/slurm.conf",
        ]
        files = {"socket": "sock", "key-file": "key", "pid-file": "pid", "seed-file": "seed"}
        flags = [f"--{flag}={home}/munge.{suffix}" for flag, suffix in files.items()]
        daemons.enter_context(running(*as_user, "munged", "--foreground", *flags))
        wait_until((home / "munge.sock").exists, "munge is up")
        daemons.enter_context(running(*as_user, "slurmctld", "-D"))
        wait_until(lambda: "UP" in run(*as_user, "scontrol", "ping").stdout, "slurmctld is up")
        daemons.enter_context(running(*as_user, "slurmd", "-D"))
        wait_until(lambda: run(*as_user, "sinfo", "-h", "-o%t").stdout == "idle\n", "slurmd is up")
        try:
            yield as_user
        finally:
            run(*as_user, "scancel", "--user", USER)
            wait_until(lambda: not run(*as_user, "squeue", "-h").stdout, "its jobs have ended")
