#!/bin/bash
# Installs what is missing on Debian 12: system packages by apt, Python packages into .venv.
#
#   tools/install.sh build    what `make` and `make demo` need
#   tools/install.sh wheel    that, and what `make wheel` needs
#   tools/install.sh docs     that, and what `make docs` needs
#   tools/install.sh test     that, and what `make test` needs
#   tools/install.sh guest    what tools/guest.sh needs
set -euo pipefail
cd "$(dirname "$0")/.."

build_packages=(
  ca-certificates cmake g++ iproute2 ninja-build pkgconf python3-dev python3-venv
  libboost1.81-dev libcli11-dev libexpected-dev libfmt-dev libsodium-dev libspdlog-dev libxxhash-dev
  libcurl4-openssl-dev
  libssl-dev libtomlplusplus-dev nlohmann-json3-dev debian-archive-keyring
  libsqlite3-dev
)
test_packages=(
  clang-19 clang-format-19 clang-tidy-19 libclang-rt-19-dev libgmock-dev libgtest-dev llvm-19
  acl bcftools bindfs bwa etcd-client etcd-server kraken2 openssl rsync rustc samtools
  bowtie2 bowtie2-examples bubblewrap e2fsprogs iperf3 nftables openmpi-bin procps util-linux valgrind
  chromium-headless-shell fonts-dejavu-core munge prometheus slurm-client slurmctld slurmd systemd tmux
)

# Prints those of its arguments that are not installed.
missing_packages() {
  local installed
  installed=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n' |
    sed -n 's/^installed //p')
  printf '%s\n' "$@" | grep --invert-match --line-regexp --fixed-strings "$installed" || true
}

# sudo may ask for a password only where someone is there to type it.
can_sudo() {
  command -v sudo >/dev/null && { sudo -n true 2>/dev/null || { [[ -t 0 ]] && sudo -v; }; }
}

install_system_packages() {
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian. Assuming that its equivalents of these are installed: $*" >&2
    return
  fi
  local missing as_root=()
  mapfile -t missing < <(missing_packages "$@")
  ((${#missing[@]})) || return 0

  local command=("$PWD/tools/install_as_root.sh" "${missing[@]}")
  echo "Root is needed to install these Debian packages: ${missing[*]}"
  if ((EUID != 0)); then
    if ! can_sudo; then
      printf 'You cannot use sudo here. As root, run:\n\n' >&2
      printf '    %s\n\nThen run make again.\n' "${command[*]}" >&2
      exit 1
    fi
    as_root=(sudo)
  fi
  "${as_root[@]}" "${command[@]}"
}

# pyproject.toml lists the Python packages. Our own are used in place, from python/ and bench/.
install_python_packages() {
  local stamp=".venv/installed-$1"
  [[ $stamp -nt pyproject.toml ]] && return
  [[ -x .venv/bin/pip ]] || /usr/bin/python3 -m venv .venv
  .venv/bin/python - "$1" >.venv/requirements.txt <<'PYTHON'
import pathlib, sys, sysconfig, tomllib

project = tomllib.loads(pathlib.Path("pyproject.toml").read_text())
extras, groups = project["project"]["optional-dependencies"], project["dependency-groups"]

print(*project["build-system"]["requires"], *project["project"].get("dependencies", []), sep="\n")
for wanted in groups["build"] + groups[sys.argv[1]]:
    if isinstance(wanted, dict):
        print(*groups[wanted["include-group"]], sep="\n")
    elif wanted.startswith("plasmid["):  # The package's own extras.
        for extra in wanted.removeprefix("plasmid[").removesuffix("]").split(","):
            print(*extras[extra], sep="\n")
    else:
        print(wanted)
link = pathlib.Path(sysconfig.get_path("purelib"), "plasmid.pth")
link.write_text("".join(f"{pathlib.Path(path).resolve()}\n" for path in ("python", "bench")))
# Other packages find ours by its entry points, which a wheel would have installed.
(about := link.with_name("plasmid_checkout-0.dist-info")).mkdir(exist_ok=True)
(about / "METADATA").write_text("Metadata-Version: 2.1\nName: plasmid-checkout\nVersion: 0\n")
with open(about / "entry_points.txt", "w") as file:
    for group, points in project["project"]["entry-points"].items():
        print(f"[{group}]", *map(" = ".join, points.items()), sep="\n", file=file)
PYTHON
  echo "Installing Python packages into .venv, which can take a few minutes"
  .venv/bin/pip install --quiet --disable-pip-version-check --requirement .venv/requirements.txt
  touch .venv/installed-build "$stamp"
}

case "${1:-}" in
  build | wheel) install_system_packages "${build_packages[@]}" ;;
  docs) install_system_packages "${build_packages[@]}" doxygen ;;
  test) install_system_packages "${build_packages[@]}" "${test_packages[@]}" ;;
  guest) install_system_packages debootstrap e2fsprogs qemu-system-x86 && exit ;;
  *) echo "usage: $0 build|wheel|docs|test|guest" >&2 && exit 2 ;;
esac
install_python_packages "$1"
# Debian 12 has no Helm. Without it, the tests of the chart are skipped.
if [[ $1 == test && ! -x .venv/helm/bin/helm ]] && command -v micromamba >/dev/null; then
  micromamba create --quiet --yes --prefix "$PWD/.venv/helm" --channel conda-forge kubernetes-helm
fi
