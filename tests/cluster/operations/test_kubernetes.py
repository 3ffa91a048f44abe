"""The Helm chart is valid, and its pods work when they are run as namespaces."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

import plasmid
import pods
from plasmid_bench import network
from support import MIB, PROGRAM, ROOT, run, wait_until
from watching import running

HELM = ROOT / ".venv/helm/bin/helm"
SMALL = ["node.store=64MiB", "node.spill=64Mi", "node.extraArgs={--timeout=10m}"]
EVERYTHING = ["catalog.etcd={http://a:2379,http://b:2379}", "monitoring=true", "user=1234567"]


def render(*settings):
    if not HELM.exists():
        pytest.skip("`make test` installs Helm only if it finds micromamba")
    values = [f"--set={setting}" for setting in ("image=plasmid", *settings)]
    done = run(HELM, "template", "plasmid", ROOT / "deploy/helm", "--namespace=lab", *values)
    assert done.returncode == 0, done.stderr
    return {each["kind"]: each for each in yaml.safe_load_all(done.stdout) if each}


@pytest.mark.parametrize("settings", [[], SMALL, EVERYTHING], ids=["default", "small", "etcd"])
def test_the_chart_follows_the_schemas_of_kubernetes(settings):
    objects = render(*settings)
    assert ("PersistentVolumeClaim" in objects) == (settings != EVERYTHING)
    for each in objects.values():
        if not each["apiVersion"].startswith("monitoring."):
            kubernetes_validate.validate(each, kubernetes_validate.latest_version(), strict=True)


def test_the_chart_has_this_release_and_its_alerts_and_dashboard():
    version = yaml.safe_load((ROOT / "deploy/helm/Chart.yaml").read_text())["appVersion"]
    assert f"project(plasmid VERSION {version} " in (ROOT / "CMakeLists.txt").read_text()
    objects = render(*EVERYTHING)
    alerts = yaml.safe_load((ROOT / "deploy/alerts.yml").read_text())
    assert objects["PrometheusRule"]["spec"] == alerts
    assert (
        objects["ConfigMap"]["data"]["plasmid.json"] == (ROOT / "deploy/dashboard.json").read_text()
    )
    assert "Job" not in render("catalog.init=false")


def test_the_dashboards_queries_parse(tmp_path):
    panels = json.loads((ROOT / "deploy/dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [{"record": f"q{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    checked = run("promtool", "check", "rules", tmp_path / "rules")
    assert checked.returncode == 0, checked.stdout + checked.stderr


class Release:
    """Two machines with a node each, and a third with the catalog."""

    def __init__(self, stack, root):
        self.stack, self.root = stack, root
        self.specs = {
            kind: each["spec"].get("template", {}).get("spec")
            for kind, each in render(*SMALL).items()
        }
        self.network = stack.enter_context(network.Network([None] * 3))
        pods.make_image(root / "image")
        (root / "plasmid").write_text(os.urandom(32).hex())
        (root / "hosts").write_text(f"{self.network.address(2)} plasmid-catalog.lab.svc\n")

    def start(self, pod, container, host):
        with self.network.inside(host):
            where = self.root / str(host), self.root, self.network.address(host)
            process = self.stack.enter_context(pods.start(pod, container, *where))
        self.stack.callback(process.kill)
        return process

    def finish(self, pod, container, host):
        process = self.start(pod, container, host)
        output = process.stdout.read()
        assert process.wait() == 0, output
        return output

    def serve(self, kind, host):
        pod = self.specs[kind]
        for container in pod.get("initContainers", []):
            self.finish(pod, container, host)
        (container,) = pod["containers"]
        process = self.start(pod, container, host)
        probe = container["readinessProbe"]["httpGet"]
        (port,) = [p["containerPort"] for p in container["ports"] if p["name"] == probe["port"]]
        url = f"http://{self.network.address(host)}:{port}{probe['path']}"

        def is_ready():
            assert process.poll() is None, process.stdout.read()
            with self.network.inside(host), contextlib.suppress(OSError):
                return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read()

        wait_until(is_ready, f"the {kind} is ready")
        return process

    def work(self, host, script):
        """In the manual's pod."""
        page = (ROOT / "docs/kubernetes.md").read_text()
        pod = yaml.safe_load(re.search(r"```yaml\n(.*?)```", page, re.S)[1])["spec"]
        return self.finish(pod, pod["containers"][0] | {"args": ["sh", "-ec", script]}, host)


@pytest.fixture
def release():
    if not network.can_make_namespaces():
        pytest.skip("pods take namespaces, which need root")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as root, contextlib.ExitStack() as stack:
        os.chmod(root, 0o755)
        yield Release(stack, Path(root))


def test_workers_share_files_and_keys_through_an_eviction_and_restarts(release):
    job = release.specs["Job"]
    release.finish(job, job["containers"][0], 2)
    catalog = release.serve("Deployment", 2)
    nodes = [release.serve("DaemonSet", host) for host in (0, 1)]
    put = "mkdir /tmp/ref; echo GATTACA >/tmp/ref/genome; plasmid put /tmp/ref --copies 1"
    name = release.work(0, put).strip()
    release.work(0, "plasmid jobs --new c7; plasmid run --job c7 --output k=/tmp/k -- touch /tmp/k")

    os.kill(pods.command_of(nodes[0]), signal.SIGTERM)
    assert nodes[0].wait() == 0, nodes[0].stdout.read()
    os.kill(pods.command_of(catalog), signal.SIGTERM)
    assert catalog.wait() == 0
    release.serve("Deployment", 2)
    release.serve("DaemonSet", 0)

    for host in 0, 1:
        seen = release.work(host, f"plasmid run --snapshot R={name} -- grep -r TTA {{R}}")
        assert re.fullmatch(r"/dev/shm/plasmid-datasets-\S+/genome:GATTACA\n", seen)
        assert "k" in release.work(host, "plasmid ls plasmid://c7").split()

    pod = release.specs["DaemonSet"]  # As by `kubectl exec`.
    release.finish(pod, pod["containers"][0] | {"args": ["plasmid", "stop", "--all"]}, 1)
    assert nodes[1].wait() == 0


@pytest.mark.parametrize("patience", ["1s", "10m"])
def test_a_node_in_a_pod_does_not_take_its_workers_for_itself(scratch, background, patience):
    pod, socket = ["unshare", "--pid", "--mount-proc", "--kill-child"], f"{scratch}/node.sock"
    if run(*pod, "true").returncode != 0:
        pytest.skip("cannot make a PID namespace")
    options = f"--socket={socket}", "--store=16MiB", f"--full-timeout={patience}"
    node = *pod, PROGRAM, "node", "--listen=127.0.0.1:0", *options
    with (
        running(*node, stderr=subprocess.PIPE, text=True) as process,
        contextlib.ExitStack() as end,
    ):
        end.callback(process.kill)  # unshare ignores SIGTERM.
        assert any("event=ready" in line for line in process.stderr)
        with plasmid.Store(socket) as store, plasmid.Store(socket) as other:
            view = store.get(store.put(bytes(12 * MIB)))
            waiting = background(other.put, bytes(8 * MIB))
            if patience == "1s":
                assert "MiB of workers in other containers" in str(waiting.exception())
            else:
                status = PROGRAM, "status", "--socket", socket
                wait_until(lambda: "in another container" in run(*status).stdout, "it is listed")
            view.release()
