#!/bin/bash
# Runs a command as root in a virtual machine, for tests that need Debian 12's own kernel: an NFS
# server, cgroups of version 2 and systemd. The machine is emulated, and has no network card.
#
#   tools/guest.sh COMMAND...
#
# The command starts in the checkout, which the guest sees read-only under the same path. Its output
# and status are passed on, and nothing else outlives it. The first run makes the guest's disk,
# which needs root.
#
#   GUEST_IMAGE=DIR    where the disk and the kernel are kept (build/guest)
#   GUEST_SHARES=DIRS  more directories to show read-only, with colons between them
#   GUEST_CPUS=N       (2)
#   GUEST_MEMORY=SIZE  (4G)
set -euo pipefail
cd "$(dirname "$0")/.."
image=${GUEST_IMAGE:-build/guest}

packages=(
  linux-image-amd64 systemd systemd-sysv dbus udev kmod nfs-kernel-server
  python3 libfmt9 libsodium23 libspdlog1.10 libssl3 libtomlplusplus3 libxxhash0
  bubblewrap cifs-utils e2fsprogs iproute2 procps samba strace
)

make_image() {
  local root=$image/root
  rm -rf "$root" && mkdir -p "$root"
  debootstrap --variant=minbase --include="$(IFS=,; echo "${packages[*]}")" bookworm "$root" \
    http://deb.debian.org/debian >"$image/debootstrap.log"
  cp "$root"/boot/vmlinuz-* "$image/kernel"
  cp "$root"/boot/initrd.img-* "$image/initrd"
  rm -rf "$root"/{boot/*,usr/share/{doc,locale,man},var/cache/apt,var/lib/apt/lists}
  rm -rf "$root"/lib/modules/*/kernel/{sound,drivers/{gpu,infiniband,media,net/{ethernet,wireless}}}
  echo guest >"$root/etc/hostname"
  echo '127.0.0.1 localhost guest' >"$root/etc/hosts"
  # The server starts only if something is exported.
  echo '/var/empty 127.0.0.1(ro,no_subtree_check)' >"$root/etc/exports"
  mkdir -p "$root/var/empty" "$root/job"
  echo 'job /job 9p trans=virtio 0 0' >"$root/etc/fstab"
  cat >"$root/etc/systemd/system/job.service" <<'UNIT'
[Unit]
After=multi-user.target nfs-server.service
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate
[Service]
ExecStart=/bin/bash /job/start
OOMPolicy=continue
TasksMax=infinity
UNIT
  mkfs.ext4 -q -F -d "$root" "$image/disk.new" 8G
  rm -rf "$root"
  mv "$image/disk.new" "$image/disk"
}

(($#)) || { sed -n '1d; /^#/!q; s/^# \?//p' "$0" >&2 && exit 2; }
mkdir -p "$image"
{ flock 9 && [[ -e $image/disk ]] || make_image; } 9>"$image/lock"

job=$(mktemp -d)
trap 'rm -rf "$job"' EXIT
IFS=: read -ra shares <<<"$PWD${GUEST_SHARES:+:$GUEST_SHARES}"
devices=(-virtfs "local,path=$job,mount_tag=job,security_model=none")
for i in "${!shares[@]}"; do
  devices+=(-virtfs "local,path=${shares[i]//,/,,},mount_tag=share$i,security_model=none,readonly=on")
  printf 'mount --mkdir -t 9p -o trans=virtio,ro,cache=loose,msize=512000 share%d %q\n' \
    "$i" "${shares[i]}"
done >"$job/start"
cat >>"$job/start" <<SCRIPT
cd $(printf %q "$PWD")
export HOME=/root LANG=C.UTF-8 PYTEST_ADDOPTS='-p no:cacheprovider'
{ $(printf '%q ' "$@") 2>&1; echo \$? >/job/status; } | cat >/dev/hvc0
SCRIPT

units='systemd.wants=job.service systemd.mask=getty.target'
units+=' systemd.mask=smbd.service systemd.mask=nmbd.service systemd.mask=samba-ad-dc.service'
qemu-system-x86_64 -accel tcg -cpu max -smp "${GUEST_CPUS:-2}" -m "${GUEST_MEMORY:-4G}" \
  -nic none -nodefaults -display none -no-reboot -serial "file:$job/console" \
  -device virtio-serial -chardev stdio,id=output,signal=on -device virtconsole,chardev=output \
  -drive "file=$image/disk,format=raw,if=virtio,snapshot=on" "${devices[@]}" \
  -kernel "$image/kernel" -initrd "$image/initrd" \
  -append "root=/dev/vda rw console=ttyS0 quiet panic=-1 mitigations=off $units" </dev/null
if [[ ! -s $job/status ]]; then
  tail -n 40 "$job/console" >&2
  echo "The guest stopped before the command had ended." >&2
  exit 125
fi
exit "$(<"$job/status")"
