# The job graph of scripts/test. Each target with a recipe is a job.
# See journal/decisions/ci.md.
SHELL := scripts/run-job
.SHELLFLAGS = $@ $(if $(filter $@,$(BACKGROUND_JOBS)),background,foreground)
.ONESHELL:

RELEASES := 0.4.0 0.3.0 0.3.1 0.2.0 0.1.0
UPGRADE_JOBS := $(RELEASES:%=upgrade-%)
RELEASE_JOBS := $(RELEASES:%=release-%)
WINDOWS_SHARDS := 1 2 3
WINDOWS_JOBS := $(WINDOWS_SHARDS:%=windows-%)
# These compile on the cores that `build` and the tests leave idle.
BACKGROUND_JOBS := $(RELEASE_JOBS) windows-build macos rust-lint

.PHONY: tests upgrade platforms lint build virtualenv rust doc system scenarios python \
	independent format benchmarks faults demo windows-build macos rust-lint python-lint \
	$(UPGRADE_JOBS) $(RELEASE_JOBS) $(WINDOWS_JOBS)

tests: rust system scenarios platforms upgrade python benchmarks faults independent format doc demo
upgrade: $(UPGRADE_JOBS)
platforms: $(WINDOWS_JOBS) macos
lint: rust-lint python-lint

# count_workers expands to the number of a suite's concurrent tests, most of which wait for a cluster.
ifeq ($(IS_LARGE_MACHINE),1)
# All suites run at once. This one gets $1 workers for every 32 cores.
count_workers = $$((CORE_COUNT * $1 / 32))
# Their syncs would saturate a disk, so those that do not test the file system use memory.
USE_MEMORY := export TMPDIR=/dev/shm
else
# One suite runs at a time, with a worker for each core and at least $2.
count_workers = $$((CORE_COUNT > $2 ? CORE_COUNT : $2))
endif
run_pytest = pytest --dist worksteal --numprocesses $(call count_workers,$1,$2)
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

system: build virtualenv
	$(USE_MEMORY)
	$(call run_pytest,12,3) tests/system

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

$(RELEASE_JOBS): release-%:
	scripts/build-previous-release $*

$(UPGRADE_JOBS): upgrade-%: release-% build virtualenv
	$(USE_MEMORY)
	scripts/test-upgrade $* --dist worksteal --numprocesses $(call count_workers,3,1)

windows-build:
	scripts/build-platform windows

# It waits for the lock of the same target directory anyway.
macos: windows-build
	scripts/build-platform macos

$(WINDOWS_JOBS): windows-%: windows-build build
	$(USE_MEMORY)
	scripts/test-windows $*/$(words $(WINDOWS_SHARDS)) --test-threads $(call count_workers,3,2)

rust-lint:
	scripts/lint rust

python-lint: virtualenv
	scripts/lint python
