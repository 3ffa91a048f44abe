image: ""  # Required: where you have pushed the image of deploy/Dockerfile.
secretName: plasmid  # A Secret whose key `secret` is the nodes' --secret-file.
user: 7000  # The user and the group of all its pods. Workers need that group.

node:
  store: 8GiB
  memory: 10Gi  # The store, and room for the rest: see docs/memory.md.
  cpu: 1
  spill: ""  # The size of an emptyDir to spill to, such as 100Gi.
  port: 7000  # Both on the machine's own address.
  httpPort: 7001  # It has no password.
  stopSeconds: 900  # A node stays while it has last copies, and the kill at this limit loses them.
  extraArgs: []
  nodeSelector: {}
  tolerations: []

catalog:
  # At `helm install`, begins a new cluster. Turn it off afterwards if your tool runs the hooks of an
  # install again, as Argo CD does.
  init: true
  etcd: []  # URLs. With them two catalogs run, and none needs a volume.
  storageClassName: ""
  extraArgs: []
  nodeSelector: {}  # Choose machines that are not taken away.
  tolerations: []

# A PodMonitor and alerts for the Prometheus operator, and a ConfigMap for Grafana's sidecar. Off
# because the install fails without that operator.
monitoring: false
