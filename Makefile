# Each target installs the Debian packages that it lacks. CMake and Ninja do the building.

JOBS ?= $(shell nproc)
# Each cluster test runs about ten processes, which mostly wait.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
# A command that returns once other work on this machine has ended.
WAIT_FOR_QUIET ?= true
PYTEST := /usr/bin/python3 -m pytest -q --durations 30 --durations-min 5
CTEST := ctest --output-on-failure --no-tests=error --parallel $(JOBS)

.PHONY: all run test sanitize lint format package guest clean everything releases
.PHONY: test-unit test-cluster test-promises sanitized-programs races racing-host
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
	@$(WAIT_FOR_QUIET)
	$(PYTEST) tests/promises

sanitize: sanitized-programs ## unit tests and the simulator under ASan and UBSan
	@scripts/install-packages run sanitize
	$(CTEST) --test-dir build-asan

races: racing-host all ## a host with several loops under ThreadSanitizer
	@scripts/install-packages run sanitize test
	$(PYTEST) tests/races

lint: build-asan/build.ninja ## clang-format, clang-tidy, flake8, mypy, shellcheck, perlcritic and the tree's structure
	@scripts/install-packages lint
	ninja -C build-asan -j $(JOBS) protos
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
	rm -rf build build-asan build-tsan

everything: build/build.ninja
	ninja -C build -j $(JOBS)

sanitized-programs: build-asan/build.ninja
	ninja -C build-asan -j $(JOBS)

racing-host: build-tsan/build.ninja
	ninja -C build-tsan -j $(JOBS) restless_host

releases: build/build.ninja
	scripts/build-release -j $(JOBS)

build/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B build

build-asan/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B build-asan -DMILLPOND_SANITIZE=ON

build-tsan/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B build-tsan -DMILLPOND_SANITIZE_THREADS=ON
