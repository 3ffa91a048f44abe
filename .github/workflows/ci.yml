# Each job runs one target of the Makefile, which installs all that it needs.
name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  make:
    name: make ${{ matrix.target }}
    strategy:
      fail-fast: false
      matrix:
        target: [test, docs, wheel]
    runs-on: ubuntu-latest
    timeout-minutes: 120
    container:
      image: debian:12
      # The tests make network namespaces, and stores live in /dev/shm.
      options: --privileged --init --shm-size 8g
    steps:
      - run: apt-get update && apt-get install -y --no-install-recommends ca-certificates git make
      - uses: actions/checkout@v4
      - run: make ${{ matrix.target }}
      - if: matrix.target == 'wheel'
        uses: actions/upload-artifact@v4
        with:
          name: wheel
          path: dist/*.whl
      - if: matrix.target == 'docs'
        uses: actions/upload-artifact@v4
        with:
          name: site
          path: site/
