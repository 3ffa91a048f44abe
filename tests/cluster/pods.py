"""Runs a pod's containers as a kubelet would, in namespaces, with this build as their image."""

import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import tabulate
import tqdm

import plasmid
from plasmid import machine

IMAGE = "/run/image"


def make_image(image: Path) -> Path:
    (image / "bin").mkdir(parents=True)
    shutil.copy(machine.native_binary(), image / "bin/plasmid")
    (image / "bin/python3").symlink_to(os.path.realpath(sys.executable))
    for package in (plasmid, tabulate, tqdm):
        shutil.copytree(Path(package.__file__).parent, image / "lib" / package.__name__)
    return image


def source_of(volume: dict, pod: dict, host: Path, shared: Path) -> Path:
    """`host` stands for the machine's root. `shared` has the cluster's claims and its secret."""
    if "hostPath" in volume:
        source = host / volume["hostPath"]["path"].lstrip("/")
        source.mkdir(parents=True, exist_ok=True)
        return source
    claim = volume.get("persistentVolumeClaim")
    source = shared / claim["claimName"] if claim else host / volume["name"]
    source.mkdir(parents=True, exist_ok=True)
    group = pod["securityContext"]["fsGroup"]
    os.chown(source, 0, group)
    source.chmod(0o2775)
    if "secret" in volume:
        secret = shutil.copy(shared / volume["secret"]["secretName"], source / "secret")
        os.chown(secret, 0, group)
        os.chmod(secret, volume["secret"]["defaultMode"])
    return source


def start(pod: dict, container: dict, host: Path, shared: Path, address: str) -> subprocess.Popen:
    """Its first process is a shell that stands for the image's init."""
    variables = {each["name"]: each.get("value", address) for each in container.get("env", [])}
    arguments = [re.sub(r"\$\((\w+)\)", lambda m: variables[m[1]], a) for a in container["args"]]
    volumes = {volume["name"]: volume for volume in pod["volumes"]}
    mounts = [(shared / "image", IMAGE)] + [
        (source_of(volumes[mount["name"]], pod, host, shared), mount["mountPath"])
        for mount in container["volumeMounts"]
    ]
    mounts.sort(key=lambda mount: mount[1] == "/dev/shm")  # Last, since it hides the sources.
    steps = [["mount", "-t", "tmpfs", "none", path] for path in ("/run", "/mnt")]
    steps += [["mount", "--bind", shared / "hosts", "/etc/hosts"]]
    steps += [["mount", "--mkdir", "--bind", *mount] for mount in mounts]
    security = pod["securityContext"] | container["securityContext"]
    access = "-r" if security.get("readOnlyRootFilesystem") else "-w"
    steps += [["mount", access, "-t", "tmpfs", "none", path] for path in ("/tmp", "/var/tmp")]
    added = "".join(f",+{name.lower()}" for name in security["capabilities"].get("add", []))
    groups = [security["runAsGroup"], *security.get("supplementalGroups", [])]
    steps += [
        [
            *("setpriv", "--no-new-privs", f"--bounding-set=-all{added}"),
            *(f"--reuid={security['runAsUser']}", f"--regid={groups[0]}"),
            *(f"--groups={','.join(map(str, groups))}", *arguments),
        ]
    ]
    script = "\n".join(shlex.join(map(str, step)) for step in steps) + "\nexit"
    variables |= {"PATH": f"{IMAGE}/bin:/usr/bin:/bin", "PYTHONPATH": f"{IMAGE}/lib"}
    return subprocess.Popen(
        ["unshare", "--mount", "--pid", "--mount-proc", "--kill-child", "sh", "-ec", script],
        env=variables,
        cwd="/",
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )


def command_of(container: subprocess.Popen) -> int:
    """The id of the process to which the image's init would pass a signal."""
    pid = container.pid
    for _ in "init", "command":
        pid = int(Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[0])
    return pid
