# The front door. CMake does the building.
JOBS ?= $(shell nproc)
SOURCES = $(shell find include src lab tests bench examples -name '*.cc' -o -name '*.h' 2>/dev/null)

.PHONY: all packages demo test sanitize format format-check clean

all: packages
	@test -f build/build.ninja || cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS)

packages:
	@packaging/install-packages packaging/build-packages.txt

demo: all
	build/bin/toruscast-lab demo

test: all
	ctest --test-dir build --output-on-failure -j $(JOBS)

# The tests that start no cluster, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: packages
	cmake -S . -B build-sanitize -G Ninja -DTORUSCAST_SANITIZE=ON
	cmake --build build-sanitize -j $(JOBS)
	ctest --test-dir build-sanitize --output-on-failure -j $(JOBS) -L unit

format: packages
	@clang-format -i $(SOURCES)

format-check: packages
	@clang-format --dry-run -Werror $(SOURCES)

clean:
	rm -rf build build-*
