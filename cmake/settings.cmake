set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo)
endif()
set(CMAKE_CXX_FLAGS_RELWITHDEBINFO "-O2 -g1")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # GCC 12 reports these falsely inside std::string, std::vector and std::optional.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-stringop-overflow -Wno-array-bounds)
  # In a unity build every source is an included file, which this warning takes for a header.
  add_compile_options(-Wno-subobject-linkage)
endif()

# These two find memory errors and undefined behaviour. They are off because they slow the programs,
# by a factor that was not measured. `make sanitize` and `make fuzz` turn them on, in build folders
# of their own: run those after a change. See journal/fuzzers.md.
option(TORUSCAST_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(TORUSCAST_FUZZ "Build tests/fuzz, with the sanitizers. Needs Clang" OFF)
if(TORUSCAST_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(TORUSCAST_SANITIZE OR TORUSCAST_FUZZ)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
endif()

# This finds data races. It is off because it slows the programs severalfold, and cannot be combined
# with the two above. `make races` turns it on: run that after a change to what threads share. See
# journal/continuous-integration.md.
option(TORUSCAST_RACES "Build with ThreadSanitizer" OFF)
if(TORUSCAST_RACES)
  add_compile_options(-O1 -fsanitize=thread)
  add_link_options(-fsanitize=thread)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

find_package(Threads REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
# Optional, and only for x86-64. It has the AES-GCM for 512-bit vectors that OpenSSL 3.0 lacks.
find_library(IPSEC_MB IPSec_MB)
if(IPSEC_MB)
  include(CheckLibraryExists)
  check_library_exists(${IPSEC_MB} aes_gcm_enc_128_vaes_avx512 "" IPSEC_MB_HAS_VAES)
endif()
# Its CMake package would also bring in the push client, and libcurl with it.
find_library(PROMETHEUS_CORE prometheus-cpp-core REQUIRED)

# Most of a file's time goes to its headers, so the files of a target are compiled in batches. A
# name that is local to one file must therefore be unique in its folder. See
# journal/continuous-integration.md.
if(NOT DEFINED CMAKE_UNITY_BUILD)
  set(CMAKE_UNITY_BUILD ON)
endif()
