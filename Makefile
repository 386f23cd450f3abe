# The front door. CMake does the building.
JOBS ?= $(shell nproc)
SOURCES = $(shell find include src lab tests bench examples -name '*.cc' -o -name '*.h' 2>/dev/null)

.PHONY: all configure programs packages test-packages demo test package sanitize fuzz lint peers format format-check clean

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
	@packaging/install-packages packaging/test-packages.txt packaging/deb-packages.txt

demo: programs
	build/bin/toruscast-lab demo

test: test-packages
	cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS)
	ctest --test-dir build --output-on-failure --no-tests=error -j $(JOBS)

package: all
	@packaging/install-packages packaging/deb-packages.txt
	cd build && cpack

# The tests that start no cluster, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: test-packages
	cmake -S . -B build-sanitize -G Ninja -DTORUSCAST_SANITIZE=ON
	cmake --build build-sanitize -j $(JOBS)
	ctest --test-dir build-sanitize --output-on-failure --no-tests=error -j $(JOBS) -L unit

# Every parser, for FUZZ_S seconds each, under the same sanitizers.
FUZZ_S ?= 20
fuzz: test-packages
	@packaging/install-packages packaging/fuzz-packages.txt
	cmake -S . -B build-fuzz -G Ninja -DTORUSCAST_FUZZ=ON -DCMAKE_CXX_COMPILER=clang++-16
	cmake --build build-fuzz -j $(JOBS) --target fuzzers
	tests/fuzz/run $(FUZZ_S)

# The linters and the type checker, on FILES or on everything, and a search for two classes with one name.
lint: test-packages
	@packaging/install-packages packaging/lint-packages.txt
	@.ci/duplicate-types $(SOURCES)
	.ci/lint --jobs $(JOBS) $(FILES)

# The systems that the benchmarks compare with.
peers: packages
	@packaging/install-packages packaging/peers-packages.txt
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
