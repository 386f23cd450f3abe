# Debian 12 has no BLAKE3 library, but librust-blake3-dev installs the official C and assembly
# sources. They are compiled from there. Elsewhere, set BLAKE3_SOURCE_DIR to the release's c/ folder.
file(GLOB blake3_packaged /usr/share/cargo/registry/blake3-*/c)
find_path(BLAKE3_SOURCE_DIR blake3_dispatch.c PATHS ${blake3_packaged} NO_DEFAULT_PATH NO_CACHE REQUIRED)

enable_language(C ASM)
set(blake3_sources blake3.c blake3_dispatch.c blake3_portable.c)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND CMAKE_SIZEOF_VOID_P EQUAL 8)
  # The processor picks among these at run time.
  foreach(extension sse2 sse41 avx2 avx512)
    list(APPEND blake3_sources blake3_${extension}_x86-64_unix.S)
  endforeach()
elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64 AND CMAKE_SIZEOF_VOID_P EQUAL 8)
  list(APPEND blake3_sources blake3_neon.c)
else()
  set(blake3_portable BLAKE3_NO_SSE2 BLAKE3_NO_SSE41 BLAKE3_NO_AVX2 BLAKE3_NO_AVX512)
endif()
list(TRANSFORM blake3_sources PREPEND ${BLAKE3_SOURCE_DIR}/)

add_library(blake3 STATIC ${blake3_sources})
target_include_directories(blake3 SYSTEM PUBLIC ${BLAKE3_SOURCE_DIR})
target_compile_definitions(blake3 PRIVATE ${blake3_portable})
# It is not our code, so its warnings are not ours to fix. Sanitizers and fuzzers leave it alone too,
# as they do the other libraries.
set_target_properties(blake3 PROPERTIES COMPILE_OPTIONS "-O2;-w")
