#!/bin/bash
# Runs the cluster tests under sanitizers. A report from any process fails its test.
#
#   tools/sanitize.sh short JOBS    for `make test`
#   tools/sanitize.sh whole JOBS    for `make soak`
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=${2:-2}
client_stress=tests/cluster/objects/test_cpp_client.py::test_threads_share_a_client_to_its_end

# Takes a preset, and its targets.
build() {
  [[ -f build/$1/build.ninja ]] || cmake --preset "$1"
  cmake --build "build/$1" --parallel "$jobs" --target "${@:2}"
}

run_tests() {
  .venv/bin/python -m pytest --numprocesses "$jobs" "$@"
}

# These two take a preset, and pytest's arguments.
test_client() {
  build "$1" client_stress client_churn
  PLASMID_CLIENT_STRESS=$PWD/build/$1/tests/client_stress run_tests "${@:2}"
}

test_node_and_client() {
  build "$1" plasmid client_stress
  PLASMID_BINARY=$PWD/build/$1/plasmid test_client "$@"
}

# The Python module with ASan and UBSan, in a copy of the package. The interpreter never frees all.
test_bindings() {
  local site=$PWD/build/asan/site runtime
  runtime=$(clang++-19 -print-file-name="libclang_rt.asan-$(uname -m).so")
  cmake --preset asan -DPLASMID_PYTHON=ON -DPython_EXECUTABLE="$PWD/.venv/bin/python"
  build asan _native
  mkdir -p "$site"
  cp -r python/plasmid "$site"
  cp build/asan/python/_native.*.so "$site/plasmid"
  PYTHONPATH=$site LD_PRELOAD=$runtime:libstdc++.so.6 LSAN_OPTIONS=detect_leaks=0 run_tests "$@"
}

case "${1:-}" in
  short) # The fuzzers' build has ASan and UBSan, and is there already.
    test_node_and_client fuzz $client_stress \
      tests/cluster/*/test_{corruption,races,strangers,threads,worker_deaths}.py
    test_node_and_client tsan $client_stress tests/cluster/objects/test_threads.py
    ;;
  whole)
    test_node_and_client asan tests/cluster --ignore tests/cluster/project/test_bench.py
    test_node_and_client tsan tests/cluster --ignore tests/cluster/project/test_bench.py
    test_bindings tests/cluster/*/test_{bad_input,drafts,objects,races,refs,transfers,workers}.py
    ;;
  *) echo "usage: $0 short|whole [JOBS]" >&2 && exit 2 ;;
esac
