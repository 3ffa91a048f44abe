"""A bucket called "lab", and commands that run in its network namespace."""

import ast
import contextlib
import os
import subprocess
import sys
import textwrap
from pathlib import Path

from support import PROGRAM, ROOT, run, write_tree
from watching import running

KEYS = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy-secret"}
ENDPOINT = "http://127.0.0.1:9000"


class Bucket:
    def __init__(self, server: subprocess.Popen, home: Path, socket: str) -> None:
        self.home = home
        self.inside = ["nsenter", f"-t{server.pid}", "-U", "-n", "--preserve-credentials"]
        self.environment = {
            "PATH": f"{os.path.dirname(sys.executable)}:{os.environ['PATH']}",
            "HOME": str(home),
            "PLASMID_SOCKET": socket,
            "AWS_ENDPOINT_URL": ENDPOINT,
            "AWS_EC2_METADATA_DISABLED": "true",
        } | KEYS

    def boto(self, script: str) -> object:
        """Gives the value that the script prints."""
        start = "import boto3, os\ns3 = boto3.resource('s3'); bucket = s3.Bucket('lab')\n"
        command = [*self.inside, sys.executable, "-c", start + textwrap.dedent(script)]
        done = run(*command, env=self.environment, cwd=self.home)
        assert done.returncode == 0, done.stderr
        return ast.literal_eval(done.stdout or "None")

    def fill(self, objects: dict[str, bytes]) -> None:
        write_tree(
            self.home / "objects", dict(zip(map(str, range(9999)), objects.values(), strict=False))
        )
        self.boto(f"""
            for number, key in enumerate({list(objects)!r}):
                bucket.put_object(Key=key, Body=open(f"objects/{{number}}", "rb"))""")

    def contents(self) -> dict[str, bytes]:
        keys, unfinished = self.boto("""
            os.makedirs("objects", exist_ok=True)
            for number, key in enumerate(keys := [it.key for it in bucket.objects.all()]):
                bucket.download_file(key, f"objects/{number}")
            print((keys, len(list(bucket.multipart_uploads.all()))))""")
        assert unfinished == 0
        return {key: (self.home / f"objects/{at}").read_bytes() for at, key in enumerate(keys)}

    def fail(self, *faults: str) -> None:
        (self.home / "requests").write_text("")
        (self.home / "faults").write_text("\n".join(faults))

    def requests(self) -> list[str]:
        return (self.home / "requests").read_text().splitlines()

    def words(self, *arguments: object) -> list[str]:
        return [*self.inside, *map(str, [PROGRAM, *arguments])]

    def plasmid(self, *arguments: object, **variables: str) -> subprocess.CompletedProcess:
        return run(*self.words(*arguments), env=self.environment | variables, cwd=self.home)

    def put(self, url: str, **variables: str) -> str:
        done = self.plasmid("put", url, **variables)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()


@contextlib.contextmanager
def serving_bucket(scratch: Path, socket: str):
    home = write_tree(scratch / "home", {"faults": b""})
    script = 'ip link set lo up; exec "$@"'
    command = ["unshare", "-rn", "sh", "-ec", script, "sh", sys.executable]
    options = {
        "cwd": home,
        "env": {"PATH": f"{os.environ['PATH']}:/sbin"},
        "stdout": subprocess.PIPE,
    }
    with running(*command, ROOT / "tests/cluster/s3_server.py", **options) as server:
        assert server.stdout.readline() == b"ready\n"
        made = Bucket(server, home, socket)
        made.boto("bucket.create()")
        yield made
