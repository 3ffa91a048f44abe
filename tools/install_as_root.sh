#!/bin/bash
# Installs Debian packages for tools/install.sh, and leaves their services neither running nor set to
# start at boot: the tests run their own.
set -euo pipefail

# Packages ask this program before they start a service. A machine that has one keeps its own say.
policy=/usr/sbin/policy-rc.d
if [[ ! -e $policy ]]; then
  trap 'rm -f "$policy"' EXIT
  printf '#!/bin/sh\nexit 101\n' >"$policy"
  chmod +x "$policy"
fi

new_services=()
for service in etcd munge prometheus slurmctld slurmd; do
  [[ -e /lib/systemd/system/$service.service ]] || new_services+=("$service")
done

export DEBIAN_FRONTEND=noninteractive
apt-get update
# Slim container images leave out /usr/share/doc, where bowtie2 keeps its sample reads.
apt-get install -y --no-install-recommends -o DPkg::Lock::Timeout=600 \
  -o 'Dpkg::Options::=--path-include=/usr/share/doc/bowtie2/*' "$@"

for service in "${new_services[@]}"; do
  [[ ! -e /lib/systemd/system/$service.service ]] || systemctl --quiet disable "$service"
done
