# make          installs what the build needs; leaves .venv/bin/plasmid and .venv/bin/python
# make demo     runs a small main job on a local cluster
# make example  aligns real reads with bowtie2 under Dask, on a local cluster
# make check    the quick gate: lint, unit tests, 5,000 seeds, and the tests of each promise
# make test     that, all the other tests on real local clusters, and a little of all that soak does
# make soak     the long runs: simulator, fuzzers, real faults, promises, sanitizers, pip install
# make guest    runs the tests that need an NFS server or cgroups of version 2, in QEMU: root
# make pythons  tests the wheel on conda-forge's Python 3.11 to 3.14: needs micromamba or conda
# make newest   tests with conda-forge's newest SQLite, OpenSSL and libcurl: needs micromamba
# make docs     builds the documentation site into site/
# make wheel    leaves in dist/ a manylinux wheel with the package and the command, for PYTHON=...
# make measure  measures all that docs/performance.md shows: root, 32 cores, 128 GB, an hour
# make figures  rewrites the tables and plots of the documents from what was measured
# make lint     checks formatting, types, static analysis and the shape of the code
# make format   rewrites the sources in the project's style
# make clean    removes all that was built, and .venv
#
# Each target installs whatever it is missing, on Debian 12. JOBS=N sets how many cores it uses.

# A compiler can take 2 GB.
JOBS ?= $(shell awk -v n=$$(nproc) '/^MemTotal/ { m = int($$2 / 2e6); print m < 1 ? 1 : m < n ? m : n }' \
                    /proc/meminfo)
# A cluster test runs several processes, so on a large machine each test gets two cores.
TESTS_AT_ONCE ?= $(shell echo $$(($(JOBS) <= 8 ? $(JOBS) : $(JOBS) < 16 ? 8 : $(JOBS) / 2)))
BUILD := build/release
DIST := dist
BIN := .venv/bin
PYTHON := $(BIN)/python
CXX_SOURCES = $(shell find $(wildcard include src c python tests bench examples cmake) \
                           -name '*.h' -o -name '*.cc')

.NOTPARALLEL:
.PHONY: all help guest pythons newest demo example docs wheel measure figures lint format clean \
        needs-build needs-docs needs-wheel needs-test \
        build-tests build-next build-fuzzers check test test-native test-promises test-cluster \
        test-fuzz test-sanitized \
        soak soak-sim soak-fuzz soak-faults soak-promises soak-sanitized soak-install

all: needs-build $(BUILD)/configured
	@cmake --build $(BUILD) --parallel $(JOBS) --target plasmid _native plasmid_c
	@cmake --install $(BUILD) --component command --prefix "$(CURDIR)"/.venv >/dev/null
	@cmake --install $(BUILD) --component python --prefix "$(CURDIR)"/python >/dev/null

help:
	@sed -n '/^#/!q; s/^# \?//p' Makefile

demo: all
	$(BIN)/plasmid bench job --profile demo
	@echo "docs/benchmarks.md explains this job and its columns. To go on, read docs/guide.md."

example: needs-test all
	$(BIN)/python examples/align.py

# Any warning, such as for a broken link, fails the build.
docs: needs-docs all
	@rm -rf site
	doxygen docs/Doxyfile
	$(BIN)/sphinx-build --quiet --fail-on-warning --fresh-env --conf-dir docs \
	    --doctree-dir build/doctrees --jobs $(JOBS) . site
	@echo "Open site/index.html in a browser."

# auditwheel refuses a wheel that needs more than glibc 2.28, and otherwise tags it as manylinux.
# The build's tools are pure Python, so any version borrows those of .venv, and all share one build.
wheel: needs-wheel
	@rm -f build/wheel/*.whl
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) PYTHONPATH=$$(echo "$(CURDIR)"/.venv/lib/*/site-packages) \
	    $(PYTHON) -m build --quiet --quiet --wheel --no-isolation --outdir build/wheel \
	    -Cbuild-dir=build/wheel -Ccmake.toolchain-file="$(CURDIR)"/cmake/wheel/Manylinux.cmake
	PATH="$(CURDIR)/$(BIN):$$PATH" auditwheel repair --only-plat --plat manylinux_2_28_$$(uname -m) \
	    --wheel-dir $(DIST) build/wheel/*.whl

measure: needs-test all
	$(BIN)/python bench/measure.py all $(if $(BEFORE),--build $(BEFORE)) \
	    --commit $$(git describe --always --dirty --exclude '*')

figures: needs-test
	$(BIN)/python bench/performance.py

check: lint test-native test-promises

test: lint docs test-native test-cluster test-fuzz test-sanitized

soak: soak-sim soak-fuzz soak-faults soak-promises soak-sanitized soak-install

pythons: VERSIONS ?= 3.11 3.12 3.13 3.14
pythons:
	tools/test_pythons.sh $(JOBS) $(VERSIONS)

newest: needs-test all
	tools/test_new_libraries.sh $(JOBS)

# TESTS names pytest's arguments.
guest: TESTS ?= -m guest tests/cluster
guest: needs-test all
	@tools/install.sh guest
	tools/guest.sh $(BIN)/python -m pytest $(TESTS)

test-native: build-tests
	ctest --test-dir $(BUILD) --output-on-failure --parallel $(JOBS)

# The tests that docs/guarantees.md names under the promises, and those of the documents.
test-promises: NAMED = $(sort $(shell grep -oE 'test_\w+' docs/guarantees.md))
test-promises: build-tests
	@$(BIN)/python -m pytest --numprocesses $(TESTS_AT_ONCE) -k 'test_documents $(NAMED:%=or %)'

test-cluster: build-tests build-next wheel
	$(BIN)/python -m pytest --numprocesses $(TESTS_AT_ONCE)

test-fuzz: build-fuzzers
	basename --suffix _fuzzer.cc tests/fuzz/*_fuzzer.cc | xargs -n 1 -P $(JOBS) tools/fuzz.sh 20000 1

test-sanitized: build-tests
	tools/sanitize.sh short $(TESTS_AT_ONCE)

soak-sim: build-tests
	$(BUILD)/simulate --seeds 100000 --jobs $(JOBS)
	$(BIN)/python tools/plant_bugs.py --jobs $(JOBS)

soak-fuzz: build-fuzzers
	tools/fuzz.sh 10000000 $(JOBS)

# Over 2,000 faults. A round keeps more than one core busy.
soak-faults: ROUNDS_AT_ONCE = $$(($(JOBS) * 3 / 4 + ($(JOBS) == 1)))
soak-faults: all
	$(BIN)/plasmid bench faults --rounds 36 --parallel $(ROUNDS_AT_ONCE)
	$(BIN)/plasmid bench faults --rounds 18 --parallel $(ROUNDS_AT_ONCE) --scarce
	$(BIN)/plasmid bench faults --rounds 12 --parallel $(ROUNDS_AT_ONCE) --bad-disks

# Each run prints its seed. SEED=N repeats a schedule of faults. A run keeps two cores busy.
soak-promises: SEED ?= $$(date +%s)
soak-promises: needs-test all
	$(BIN)/python tests/promises/check.py --seed $(SEED) --parallel $$((($(JOBS) + 1) / 2))

soak-sanitized: build-tests
	tools/sanitize.sh whole $(TESTS_AT_ONCE)

soak-install: needs-test
	$(BIN)/python -m pytest -m soak

lint: build-tests
	@clang-format-19 --dry-run --Werror $(CXX_SOURCES)
	$(BIN)/ruff format --check --quiet
	$(BIN)/ruff check --quiet
	$(BIN)/mypy --disallow-untyped-defs --cache-dir build/mypy
	$(BIN)/python tools/check_shape.py
	$(BIN)/python tools/tidy.py $(BUILD) --jobs $(JOBS)

format: needs-test
	@clang-format-19 -i $(CXX_SOURCES)
	@$(MAKE) --no-print-directory all
	$(BIN)/python tools/stub_docstrings.py
	$(BIN)/ruff check --quiet --fix-only
	$(BIN)/ruff format --quiet

clean:
	rm -rf build dist site .venv python/plasmid/*.so

needs-build:
	@tools/install.sh build

needs-docs:
	@tools/install.sh docs

needs-wheel:
	@tools/install.sh wheel

needs-test:
	@tools/install.sh test

build-tests: needs-test all $(BUILD)/configured-tests
	@cmake --build $(BUILD) --parallel $(JOBS)

# For the test of rolling upgrades, which is skipped without it.
build-next: needs-test
	$(BIN)/python tools/next_release.py --jobs $(JOBS)

build-fuzzers: needs-test
	@test -f build/fuzz/build.ninja || cmake --preset fuzz
	@cmake --build build/fuzz --parallel $(JOBS) --target fuzzers

$(BUILD)/configured: CMakePresets.json
	cmake --preset release -DPLASMID_PYTHON=ON -DPython_EXECUTABLE="$(CURDIR)"/$(BIN)/python
	@touch $@

$(BUILD)/configured-tests: $(BUILD)/configured
	cmake --preset release -DPLASMID_TESTS=ON
	@touch $@
