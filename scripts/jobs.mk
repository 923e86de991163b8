# The job graph of scripts/test. Each target with a recipe is a job, and make starts them in the
# order of their first mention, so the longest come first. See journal/decisions/ci.md.
SHELL := scripts/run-job
.SHELLFLAGS = $@
.ONESHELL:

RELEASES := 0.3.0 0.3.1 0.2.0 0.1.0
UPGRADE_JOBS := $(RELEASES:%=upgrade-%)
RELEASE_JOBS := $(RELEASES:%=release-%)
WINDOWS_SHARDS := 1 2 3
WINDOWS_JOBS := $(WINDOWS_SHARDS:%=windows-%)

.PHONY: tests upgrade platforms lint build virtualenv rust doc acceptance scenarios python \
	independent format benchmarks faults demo windows-build macos rust-lint python-lint \
	$(UPGRADE_JOBS) $(RELEASE_JOBS) $(WINDOWS_JOBS)

tests: rust acceptance scenarios platforms upgrade python benchmarks faults independent format doc demo
upgrade: $(UPGRADE_JOBS)
platforms: $(WINDOWS_JOBS) macos
lint: rust-lint python-lint

# Most tests wait for a cluster. Expands to $1 concurrent tests for every 32 cores, and at least $2.
count_workers = $$((CORE_COUNT * $1 / 32 > $2 ? CORE_COUNT * $1 / 32 : $2))
run_pytest = pytest --dist worksteal --numprocesses $(call count_workers,$1,$2)
# The syncs of concurrent suites saturate a disk, so those that do not test the file system use memory.
USE_MEMORY := ((CORE_COUNT < 8)) || export TMPDIR=/dev/shm
export PYTEST_ADDOPTS += --durations=10 --override-ini=tmp_path_retention_policy=failed

# With --all-targets, the binaries have the features of the tests, and nothing is built twice.
# The write-back of the build would stall the disk during the first tests.
build:
	cargo build --workspace --all-targets --locked
	sync --file-system "$$DELTASTORE_BIN"

virtualenv:
	DELTASTORE_TEST_ENVIRONMENT= source scripts/python-environment

rust: build
	cargo nextest run --workspace --locked --test-threads $(call count_workers,12,2)

doc: build
	cargo test --workspace --locked --doc --no-fail-fast

acceptance: build virtualenv
	$(USE_MEMORY)
	$(call run_pytest,12,3) tests/acceptance

scenarios: build virtualenv
	$(USE_MEMORY)
	$(call run_pytest,10,6) tests/scenarios

python: build virtualenv
	$(USE_MEMORY)
	$(call run_pytest,2,1) python

independent format: build virtualenv
	$(USE_MEMORY)
	pytest tests/$@

benchmarks: build
	$(USE_MEMORY)
	scripts/test-benchmarks

# One round of every kind of fault on real processes, checked against the promises.
faults: build
	"$$DELTASTORE_BIN-bench" faults --duration-s 0 --versions 300 --saves-per-s 30 --threads 2

demo: build
	scripts/demo

# The other builds have a low priority, so that they delay neither `build` nor a running test.
$(RELEASE_JOBS): release-%:
	nice -n 19 scripts/build-previous-release $*

$(UPGRADE_JOBS): upgrade-%: release-% build virtualenv
	$(USE_MEMORY)
	scripts/test-upgrade $* --dist worksteal --numprocesses $(call count_workers,3,1)

windows-build:
	nice -n 10 scripts/build-platform windows

# It waits for the lock of the same target directory anyway.
macos: windows-build
	nice -n 19 scripts/build-platform macos

$(WINDOWS_JOBS): windows-%: windows-build build
	$(USE_MEMORY)
	scripts/test-windows $*/$(words $(WINDOWS_SHARDS)) --test-threads $(call count_workers,3,2)

rust-lint:
	nice -n 19 scripts/lint rust

python-lint: virtualenv
	nice -n 19 scripts/lint python
