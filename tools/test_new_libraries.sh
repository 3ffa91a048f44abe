#!/bin/bash
# Builds the command and the unit tests with conda-forge's newest SQLite, OpenSSL and libcurl, and
# runs the tests that use those libraries. It needs micromamba, and keeps its files in
# build/new-libraries.
#
#   tools/test_new_libraries.sh JOBS
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=${1:?usage: $0 JOBS}
work=$PWD/build/new-libraries
prefix=$work/prefix

command -v micromamba >/dev/null || { echo "$0 needs micromamba on the PATH" >&2 && exit 2; }
micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge libsqlite openssl libcurl
micromamba list --prefix "$prefix" '^(libsqlite|openssl|libcurl)$'

# Those libraries need the C++ library that came with them.
cmake --preset release -B "$work/build" -DPLASMID_TESTS=ON -DCMAKE_PREFIX_PATH="$prefix" \
  -DCMAKE_BUILD_RPATH="$prefix/lib" -DCMAKE_EXE_LINKER_FLAGS="-L$prefix/lib" >/dev/null
cmake --build "$work/build" --parallel "$jobs" --target plasmid unit_tests
for library in libsqlite3 libcrypto; do
  ldd "$work/build/plasmid" | grep "$library.* => $prefix/"
done

"$work/build/tests/unit_tests" --gtest_brief=1
PLASMID_BINARY=$work/build/plasmid PLASMID_TEST_ENCRYPT=1 .venv/bin/python -m pytest \
  --numprocesses "$jobs" tests/cluster/catalog tests/cluster/keys
# The client loads libcurl when it first needs it.
LD_LIBRARY_PATH=$prefix/lib .venv/bin/python -m pytest --numprocesses "$jobs" \
  tests/cluster/datasets/test_s3.py
