# The front door. CMake does the building.
JOBS ?= $(shell nproc)
SOURCES = $(shell find include src lab tests bench examples -name '*.cc' -o -name '*.h' 2>/dev/null)

.PHONY: all configure programs packages test-packages demo slurm-demo check test package sanitize races fuzz lint peers \
        sanitize-build races-build fuzz-build upgrade-test format format-check clean

# The programs, and the tests too if GoogleTest is installed.
all: configure
	cmake --build build -j $(JOBS)

programs: configure
	cmake --build build -j $(JOBS) --target toruscastd toruscast toruscast-lab

configure: packages
	@test -f build/build.ninja || cmake -S . -B build -G Ninja

packages:
	@packaging/install-packages packaging/build-packages.txt

test-packages: packages
	@packaging/install-packages packaging/test-packages.txt packaging/deb-packages.txt packaging/slurm-packages.txt

demo: programs
	build/bin/toruscast-lab demo

# Real Slurm jobs through examples/slurm. It needs root.
slurm-demo: programs
	@packaging/install-packages packaging/slurm-packages.txt
	examples/slurm/trial/run.py --programs build/bin

# The unit tests, but for those that tests/slow.txt lists.
check: test-packages
	cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS) --target unit_tests
	GTEST_FILTER="-$$(grep -v '^#' tests/slow.txt | paste -sd :)" \
	  ctest --test-dir build --output-on-failure --no-tests=error -j $(JOBS) -L unit

test: test-packages
	cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS)
	ctest --test-dir build --output-on-failure --no-tests=error -j $(JOBS)

# A rolling upgrade from the last release's own programs, which it builds from Git's history.
LAST_RELEASE = bf29a673
upgrade-test: programs build-$(LAST_RELEASE)/Makefile
	$(MAKE) -C build-$(LAST_RELEASE) programs
	TORUSCAST_BIN=build-$(LAST_RELEASE)/build/bin python3 -B tests/cluster/last_release_test.py -v

build-$(LAST_RELEASE)/Makefile:
	git archive --prefix=$(@D)/ $(LAST_RELEASE) | tar -x

package: packages
	@packaging/install-packages packaging/deb-packages.txt
	DEB_BUILD_OPTIONS=parallel=$(JOBS) packaging/build-deb build

# The tests that start no cluster, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: sanitize-build
	ctest --test-dir build-sanitize --output-on-failure --no-tests=error -j $(JOBS) -L unit

sanitize-build: test-packages
	cmake -S . -B build-sanitize -G Ninja -DTORUSCAST_SANITIZE=ON
	cmake --build build-sanitize -j $(JOBS) --target unit_tests

# The tests of the daemon's threads, under ThreadSanitizer.
races: races-build
	cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS) --target toruscast-lab faulty_disk old_kernel
	tests/races/run $(JOBS)

races-build: test-packages
	cmake -S . -B build-races -G Ninja -DTORUSCAST_RACES=ON
	cmake --build build-races -j $(JOBS) --target toruscastd toruscast net_test daemon_test

# Every parser, for FUZZ_S seconds each, under AddressSanitizer and UndefinedBehaviorSanitizer.
FUZZ_S ?= 20
fuzz: fuzz-build
	tests/fuzz/run $(FUZZ_S)

fuzz-build: test-packages
	@packaging/install-packages packaging/fuzz-packages.txt
	cmake -S . -B build-fuzz -G Ninja -DTORUSCAST_FUZZ=ON -DCMAKE_CXX_COMPILER=clang++-16
	cmake --build build-fuzz -j $(JOBS) --target fuzzers

# The linters and the type checker, on FILES or on everything, and a search for two classes with one name.
lint: test-packages
	@packaging/install-packages packaging/lint-packages.txt
	@.ci/duplicate-types $(SOURCES)
	.ci/lint --jobs $(JOBS) $(FILES)

# The systems that the benchmarks compare with.
peers: packages
	@packaging/install-packages packaging/peers-packages.txt packaging/slurm-packages.txt
	cmake -S . -B build -G Ninja -DTORUSCAST_PEERS=ON
	cmake --build build -j $(JOBS) --target toruscast-peer toruscast-peer-rank

format:
	@packaging/install-packages packaging/format-packages.txt
	@clang-format -i $(SOURCES)

format-check:
	@packaging/install-packages packaging/format-packages.txt
	@clang-format --dry-run -Werror $(SOURCES)

clean:
	rm -rf build build-*
