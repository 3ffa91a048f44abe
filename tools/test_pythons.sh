#!/bin/bash
# Builds the wheel for each of conda-forge's Pythons that is named, installs it there, and runs the
# tests of the package that depend on the interpreter. The environments stay in build/pythons.
#
#   tools/test_pythons.sh JOBS VERSION...
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=$1
shift

tests=(
  tests/cluster/*/test_{aio,aio_parity,closing,drafts,error_cycles,forks,lifetimes,refs,workers}.py
  tests/cluster/*/test_{scopes,values}*.py
  tests/cluster/*/test_{commands,snapshots,run}.py -k 'not great_many'
)

if ! conda=$(type -P micromamba || type -P mamba || type -P conda); then
  echo "These tests need conda-forge's builds of Python, and Debian has no package that fetches" >&2
  echo "them. Put micromamba, mamba or conda on your PATH, and run make again." >&2
  exit 1
fi

from_conda_forge=(--quiet --yes --override-channels --channel conda-forge)

make_environment() {
  local home=$1 version=$2
  [[ $home/installed -nt pyproject.toml ]] && return
  echo "Installing Python $version into $home"
  [[ -x $home/bin/pip ]] || "$conda" create --prefix "$home" "${from_conda_forge[@]}" \
    "python=$version" pip >/dev/null
  "$home/bin/python" -m pip install --quiet --root-user-action ignore --group package-tests
  # The tests' helpers import the benchmarks, which are in no wheel.
  echo "$PWD/bench" >"$home/lib/python$version/site-packages/plasmid_bench.pth"
  touch "$home/installed"
}

failed=()
for version; do
  home=$PWD/build/pythons/$version
  make_environment "$home" "$version"
  # PyTorch takes a gigabyte, so its tests are skipped unless this is set. Set it after a change to
  # how tensors are stored. See journal/python-values.md.
  if [[ ${TORCH:-} && ! -d $home/lib/python$version/site-packages/torch ]]; then
    "$conda" install --prefix "$home" "${from_conda_forge[@]}" 'pytorch=*=cpu_generic*' >/dev/null
  fi
  rm -rf "$home/dist"
  make --no-print-directory --silent wheel JOBS="$jobs" PYTHON="$home/bin/python" DIST="$home/dist"
  install=("$home/bin/python" -m pip install --quiet --root-user-action ignore "$home"/dist/*.whl)
  "${install[@]}" --force-reinstall --no-deps
  "${install[@]}"
  "$home/bin/python" -m pytest --numprocesses "$jobs" "${tests[@]}" || failed+=("$version")
done
((${#failed[@]} == 0)) || { echo "Tests failed on Python ${failed[*]}" >&2 && exit 1; }
