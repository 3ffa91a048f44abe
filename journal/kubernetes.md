# On Kubernetes, the node and its workers share one directory as their `/dev/shm`

2027-01-10. **Stands.** No real Kubernetes has run it.

## The problem
A worker needs the node's socket, and a snapshot needs the node's `/dev/shm` at the same path. A pod has neither, and the goal was one mount and no privilege.

## The options
None was raced.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The mount | A directory of the machine's `/dev/shm`, with the socket inside it | The whole `/dev/shm` shows workers the machine's other programs. A CSI driver is a privileged daemon of our own |
| The network | The machine's | A pod's address changes at each restart, so each would leave a member to retire, and drains could not favour the nodes that have just restarted |
| `--init` | A hook of the install | An init container runs at each restart, and would begin a new cluster on a lost volume. An ordinary Job could wait for ever for the volume that the catalog's pod holds |
| Liveness | No probe | A node that is slow or has yet to join would be killed with its copies |
| One node that is down | A warning after ten minutes. A quarter of them is critical | It was critical after a minute, which on 1,000 spot machines pages a hundred times a day |

## What it costs
Workers on one machine see each other's `/dev/shm`. They can already read each other's objects.

## What was tried
`test_kubernetes.py` renders the chart, and runs each container in namespaces of its own, with the users, mounts and arguments that the chart gives. It does not try cgroup limits, the hooks' order or the cluster's DNS.
Once, by hand, a real `kube-apiserver` 1.34 with no machines accepted the chart, with and without etcd, and the manual's pod.
Also once, Buildah built the Dockerfile on a base from `debootstrap`, and a cluster of two in that image passed an object. So `make wheel` works on a bare Debian 12.
