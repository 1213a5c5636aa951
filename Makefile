# Each target installs the Debian 12 packages that it lacks. CMake and Ninja do the building.

JOBS ?= $(shell nproc)
# Each cluster test runs about ten processes.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
PYTHON := /usr/bin/python3
CTEST := ctest --output-on-failure --no-tests=error --parallel $(JOBS)

.PHONY: all run test sanitize lint format package guest clean everything releases
.NOTPARALLEL:

all: build/build.ninja ## the program, at build/millpond, and its manual
	ninja -C build -j $(JOBS) millpond manual

run: all ## a synthetic boot storm and one of real boots, each on a temporary cluster
	@scripts/install-packages run
	@scripts/storm build/millpond
	@scripts/storm build/millpond --workload recorded

test: everything releases ## unit tests, the simulator, and tests of real clusters
	@scripts/install-packages run test
	$(CTEST) --test-dir build
	$(PYTHON) -m pytest -q -n $(CLUSTER_JOBS) --dist loadfile tests/cluster
	$(PYTHON) -m pytest -q -n $(CLUSTER_JOBS) tests/fixtures
	$(PYTHON) -m pytest -q tests/promises

sanitize: build-asan/build.ninja ## unit tests and the simulator under ASan and UBSan
	@scripts/install-packages run sanitize
	ninja -C build-asan -j $(JOBS)
	$(CTEST) --test-dir build-asan

lint: build-asan/build.ninja ## clang-format, clang-tidy, flake8, mypy, shellcheck and the tree's structure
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
	rm -rf build build-asan

everything: build/build.ninja
	ninja -C build -j $(JOBS)

releases: build/build.ninja
	scripts/build-release -j $(JOBS)

build/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B build

build-asan/build.ninja: scripts/install-packages
	@scripts/install-packages build
	cmake -G Ninja -B build-asan -DMILLPOND_SANITIZE=ON
