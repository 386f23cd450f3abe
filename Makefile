# The front door. CMake does the building.
JOBS ?= $(shell nproc)
SOURCES = $(shell find include src lab tests bench examples -name '*.cc' -o -name '*.h' 2>/dev/null)

.PHONY: all configure programs packages test-packages demo slurm-demo check test package sanitize races fuzz lint peers \
        soak sanitize-build races-build fuzz-build peers-configure configure-tests upgrade-test format format-check clean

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
check: configure-tests
	cmake --build build -j $(JOBS) --target unit_tests
	GTEST_FILTER="-$$(grep -v '^#' tests/slow.txt | paste -sd :)" \
	  ctest --test-dir build --output-on-failure --no-tests=error -j $(JOBS) -L unit

test: configure-tests
	cmake --build build -j $(JOBS)
	ctest --test-dir build --output-on-failure --no-tests=error -j $(JOBS)

# A folder that was configured before GoogleTest was installed has no tests.
configure-tests: test-packages
	@test -f build/build.ninja -a -f build/tests/CTestTestfile.cmake || cmake -S . -B build -G Ninja

# What is too slow or too random for CI. Run it before a release.
FUZZ_S ?= 600
REPEATS ?= 5
soak: package sanitize-build fuzz-build configure-tests
	tests/sanitize/run --jobs $(JOBS) --with-repeats
	tests/fuzz/run --seconds $(FUZZ_S)
	cmake --build build -j $(JOBS)
	tests/planted/run --jobs $(JOBS)
	TORUSCAST_DEB=$$(ls -t $(CURDIR)/build/toruscast_*.deb | head -n 1) \
	  ctest --test-dir build --output-on-failure --no-tests=error -j $(JOBS) -L cluster --repeat until-fail:$(REPEATS)

# A rolling upgrade from the last release's own programs, which it builds from Git's history.
LAST_RELEASE = a633326b
upgrade-test: programs build-$(LAST_RELEASE)/Makefile
	$(MAKE) -C build-$(LAST_RELEASE) programs
	TORUSCAST_BIN=build-$(LAST_RELEASE)/build/bin python3 -B tests/cluster/last_release_test.py -v

build-$(LAST_RELEASE)/Makefile:
	git archive --prefix=$(@D)/ $(LAST_RELEASE) | tar -x

package: packages
	@packaging/install-packages packaging/deb-packages.txt
	DEB_BUILD_OPTIONS=parallel=$(JOBS) packaging/build-deb build

# The unit tests, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: sanitize-build
	tests/sanitize/run --jobs $(JOBS)

sanitize-build: test-packages
	cmake -S . -B build-sanitize -G Ninja -DTORUSCAST_SANITIZE=ON
	cmake --build build-sanitize -j $(JOBS) --target unit_tests

# The tests of the daemon's threads, under ThreadSanitizer.
races: races-build configure-tests
	cmake --build build -j $(JOBS) --target toruscast-lab faulty_disk old_kernel
	tests/races/run $(JOBS)

races-build: test-packages
	cmake -S . -B build-races -G Ninja -DTORUSCAST_RACES=ON
	cmake --build build-races -j $(JOBS) --target toruscastd toruscast net_test daemon_test

# Every parser, from a fixed seed, under AddressSanitizer and UndefinedBehaviorSanitizer.
fuzz: fuzz-build
	tests/fuzz/run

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
peers: peers-configure
	cmake --build build -j $(JOBS) --target toruscast-peer toruscast-peer-rank

peers-configure: packages
	@packaging/install-packages packaging/peers-packages.txt packaging/slurm-packages.txt
	cmake -S . -B build -G Ninja -DTORUSCAST_PEERS=ON

format:
	@packaging/install-packages packaging/format-packages.txt
	@clang-format -i $(SOURCES)

format-check:
	@packaging/install-packages packaging/format-packages.txt
	@clang-format --dry-run -Werror $(SOURCES)

clean:
	rm -rf build build-*
