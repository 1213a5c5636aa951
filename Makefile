# Each target installs the Debian packages that it lacks. CMake and Ninja do the building.

JOBS ?= $(shell nproc)
# Each cluster test runs about ten processes, which mostly wait.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
PYTEST := /usr/bin/python3 -m pytest -q --durations 30 --durations-min 5
CTEST := ctest --output-on-failure --no-tests=error --parallel $(JOBS)
# Long test programs that know only virtual time, so that no wait for a core can fail them.
SIMULATED := '^(admission|cleaner|host|manager)(_[0-9]+)?$$'

.PHONY: all run test sanitize lint format package guest clean everything releases
.PHONY: test-unit test-cluster test-promises races racing-host
.PHONY: sanitized-programs sanitize-simulated sanitize-rest
.NOTPARALLEL:

all: build/build.ninja ## the program, at build/millpond, and its manual
	ninja -C build -j $(JOBS) millpond manual

run: all ## a synthetic boot storm and one of real boots, each on a temporary cluster
	@scripts/install-packages run
	@scripts/storm build/millpond
	@scripts/storm build/millpond --workload recorded

test: everything releases ## unit tests, the simulator, and tests of real clusters
	@scripts/steps test-unit test-cluster test-promises

test-unit: everything
	@scripts/install-packages run test
	$(CTEST) --test-dir build

test-cluster: everything releases
	@scripts/install-packages run test
	$(PYTEST) -n $(CLUSTER_JOBS) --dist loadgroup tests/cluster tests/fixtures

# These judge how long things take, so they run alone.
test-promises: everything
	@scripts/install-packages run test
	$(PYTEST) tests/promises

sanitize: sanitized-programs ## unit tests and the simulator under ASan and UBSan
	@scripts/steps sanitize-simulated sanitize-rest

# These repeat exactly, so run one by hand to see whole stacks of allocations. With fewer than two
# frames no leak is reported.
sanitize-simulated: export ASAN_OPTIONS ?= malloc_context_size=2
sanitize-simulated: sanitized-programs
	@scripts/install-packages run sanitize
	$(CTEST) --test-dir build-asan --tests-regex $(SIMULATED)

sanitize-rest: sanitized-programs
	@scripts/install-packages run sanitize
	$(CTEST) --test-dir build-asan --exclude-regex $(SIMULATED)

races: racing-host all ## a host with several loops under ThreadSanitizer
	@scripts/install-packages run sanitize test
	$(PYTEST) tests/races

lint: build-lint/build.ninja ## clang-format, clang-tidy, flake8, mypy, shellcheck, perlcritic and the tree's structure
	@scripts/install-packages lint
	ninja -C build-lint -j $(JOBS) protos
	@scripts/lint $(JOBS)

format: ## rewrite the C++ sources in the project's style
	@scripts/install-packages lint
	find src tests bench -name '*.cc' -o -name '*.h' | xargs clang-format-19 -i

package: all ## a Debian package, in build/
	@scripts/install-packages package
	cd build && cpack

guest: all ## boot real Debian guests from clones
	@scripts/install-packages run guest
	tests/guest/run

clean:
	rm -rf build build-asan build-lint build-tsan

everything: build/build.ninja
	ninja -C build -j $(JOBS)

# Two steps of .ci/run may ask for them at once.
sanitized-programs: build-asan/build.ninja
	flock build-asan ninja -C build-asan -j $(JOBS) test-programs

racing-host: build-tsan/build.ninja
	ninja -C build-tsan -j $(JOBS) restless_host

releases: build/build.ninja
	scripts/build-release -j $(JOBS)

build/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B build

build-asan/build.ninja build-lint/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B $(@D) -DMILLPOND_SANITIZE=ON

build-tsan/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B build-tsan -DMILLPOND_SANITIZE_THREADS=ON
