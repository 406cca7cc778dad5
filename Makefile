# make          builds build/release/tercet
# make run      starts a local cluster and drives a meter rollout through it
# make test     runs every test but those of the open bugs on real processes
# make known-issues  runs all tests of the open bugs, which are expected to fail
# make lint     checks format and lints
# make golden   writes the golden files again, after a change of format that is meant
# make fuzz     fuzzes the parsers
# make models   checks the Spin models, in about half an hour
# make package  builds a Debian package in build/package, optimized by the profile of a short run

JOBS ?= $(shell scripts/jobs.sh)
INSTALL ?= scripts/install-packages.sh
BUILD := build/release
TERCET := $(BUILD)/tercet
RELEASE_FLAGS := -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_FLAGS_RELEASE="-O2 -g1"

PACKAGE := build/package
# The first of the ten ports of the cluster on which `make package` trains the compiler.
TRAINING_PORT ?= 7480

# The cluster of `make run`.
DIR ?= build/demo
PORT ?= 6380

# A test of an open bug can take two cores and 7 GiB.
KNOWN_JOBS ?= $(shell scripts/jobs.sh 2 7168)
# A single test that takes longer counts as hung.
KNOWN_SECONDS ?= 300
# Runs only those whose names match, as with pytest -k.
KNOWN_TESTS ?=

.PHONY: all configure run test-programs test known-issues lint golden fuzz models package clean
.NOTPARALLEL:

all: configure
	cmake --build $(BUILD) --parallel $(JOBS) --target tercet

configure:
	@$(INSTALL) build
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja $(RELEASE_FLAGS)

run: all
	@$(INSTALL) run
	$(TERCET) local up --dir $(DIR) --port $(PORT) --set memtable_bytes=16MiB --set top_bytes=32MiB
	$(TERCET) bench --dir $(DIR) --meters 10k --rate 10k --surge scattered --duration 15s
	$(TERCET) status --dir $(DIR)
	@echo
	@echo "The cluster is still running."
	@echo "  Connect: redis-cli -p $(PORT) PREFIX '{m00000042}:' LIMIT 3"
	@echo "  Stop:    $(TERCET) local down --dir $(DIR)"

test-programs: configure
	cmake -B $(BUILD) -DTERCET_NEXT_RELEASE=ON
	cmake --build $(BUILD) --parallel $(JOBS)
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) cmake --build $(BUILD) --target release_0.5.0 release_0.6.0

test: export TERCET := $(TERCET)
test: test-programs
	@$(INSTALL) run test package
	scripts/timed.sh "C++ tests" ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure --progress
	scripts/timed.sh "simulated open bugs" tests/known/run.py $(KNOWN_JOBS) $(KNOWN_SECONDS) -m simulated
	scripts/timed.sh "real processes" pytest tests --dist loadgroup --numprocesses $$(( (2 * $(JOBS) + 2) / 3 ))

known-issues: all
	@$(INSTALL) run test
	cmake --build $(BUILD) --parallel $(JOBS) --target known_test
	TERCET=$(TERCET) tests/known/run.py $(KNOWN_JOBS) $(KNOWN_SECONDS) -k "$(KNOWN_TESTS)"

# clang-tidy sees each file alone, so that a missing include shows.
lint:
	@$(INSTALL) build lint
	cmake -S . -B build/lint -G Ninja -DTERCET_UNITY_FILES=1
	scripts/lint.sh build/lint $(JOBS)

golden: configure
	cmake --build $(BUILD) --parallel $(JOBS) --target formats_test
	TERCET_WRITE_GOLDEN=1 $(BUILD)/tests/formats_test

fuzz:
	@$(INSTALL) build fuzz
	tests/fuzz/run 60

models:
	@$(INSTALL) models
	models/check

# The second run checks the program that ships.
package:
	@$(INSTALL) build run package
	cmake -S . -B $(PACKAGE) -G Ninja $(RELEASE_FLAGS) -DTERCET_TESTS=OFF -DTERCET_PROFILE=generate
	cmake --build $(PACKAGE) --parallel $(JOBS) --target tercet
	find $(PACKAGE) -name '*.gcda' -delete
	packaging/train.sh $(PACKAGE)/tercet $(PACKAGE)/training $(TRAINING_PORT)
	cmake -B $(PACKAGE) -DTERCET_PROFILE=use
	cmake --build $(PACKAGE) --parallel $(JOBS) --target tercet
	packaging/train.sh $(PACKAGE)/tercet $(PACKAGE)/training $(TRAINING_PORT)
	cd $(PACKAGE) && cpack

clean:
	test ! -f $(DIR)/cluster.json || $(TERCET) local down --dir $(DIR)
	rm -rf build
