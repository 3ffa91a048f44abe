#!/bin/bash
# Runs the fuzzers of build/fuzz, which `make test-fuzz` builds.
#
#   tools/fuzz.sh INPUTS PROCESSES [NAME...]    so many inputs for each fuzzer, or for those named
#
# A fuzzer starts from nothing, and its processes share what they find. With one process, every run
# is the same. An input that fails is kept in build/fuzz/runs/NAME; give that file to the fuzzer to
# replay it.
set -euo pipefail
cd "$(dirname "$0")/../build/fuzz"
inputs=$1 processes=$2
shift 2
(($#)) || set -- $(basename --suffix _fuzzer.cc ../../tests/fuzz/*_fuzzer.cc)

# Recording where each allocation was made takes half the time, and a replay will do that.
export ASAN_OPTIONS=malloc_context_size=0:quarantine_size_mb=2:detect_stack_use_after_return=0

fuzz() {
  local name=$1 seed=$2
  local log=runs/$name/$seed.log
  "tests/fuzz/${name}_fuzzer" "runs/$name/corpus" -seed="$seed" -reload=$((processes > 1 ? 10 : 0)) \
    -runs=$(((inputs + processes - 1) / processes)) -max_len=100 -len_control=0 -timeout=60 \
    -use_cmp=0 -entropic=0 -print_funcs=0 -detect_leaks=0 \
    -artifact_prefix="$PWD/runs/$name/" 2>"$log" || { tail --lines 50 "$log" && return 1; }
  echo "$name: $(grep --only-matching 'DONE.* ft: [0-9]*' "$log" | cut -d' ' -f4-), $(tail -1 "$log")"
}

failed=0
for name; do
  rm -rf "runs/$name"
  mkdir -p "runs/$name/corpus"
  started=()
  for ((seed = 1; seed <= processes; ++seed)); do
    fuzz "$name" "$seed" &
    started+=($!)
  done
  for process in "${started[@]}"; do wait "$process" || failed=1; done
done
exit "$failed"
