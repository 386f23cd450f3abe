cmake_minimum_required(VERSION 3.25)
project(toruscast VERSION 0.5.0 LANGUAGES CXX)

include(cmake/settings.cmake)
include(cmake/targets.cmake)

# One target a folder. Each depends only on those above it. base/ is all headers.
add_library(toruscast_base INTERFACE)
target_include_directories(toruscast_base INTERFACE src)
target_link_libraries(toruscast_base INTERFACE fmt::fmt tl::expected Threads::Threads)
toruscast_folder(torus     toruscast_base)
toruscast_folder(wire      toruscast_base OpenSSL::Crypto PkgConfig::sodium PkgConfig::isal
                           PkgConfig::lz4 PkgConfig::zstd)
toruscast_folder(ports     toruscast_wire)
toruscast_folder(manifest  toruscast_torus toruscast_wire)
toruscast_folder(fetch     toruscast_wire)
toruscast_folder(broadcast toruscast_manifest toruscast_ports toruscast_fetch)
toruscast_folder(consensus toruscast_broadcast)
toruscast_folder(node      toruscast_consensus)
toruscast_folder(rollcall  toruscast_node)
toruscast_folder(quorum    toruscast_broadcast)
toruscast_folder(log       toruscast_ports Threads::Threads)
toruscast_folder(state     toruscast_log toruscast_consensus)
toruscast_folder(results   toruscast_log toruscast_broadcast)
toruscast_folder(blobs     toruscast_broadcast)
toruscast_folder(reconfig  toruscast_log toruscast_quorum)
toruscast_folder(standby   toruscast_node toruscast_quorum toruscast_state toruscast_blobs)
toruscast_folder(publish   toruscast_standby toruscast_results)
toruscast_folder(read      toruscast_standby toruscast_results toruscast_reconfig)
toruscast_folder(replica   toruscast_rollcall toruscast_publish toruscast_read)
toruscast_folder(net       toruscast_torus toruscast_ports OpenSSL::SSL spdlog::spdlog)
toruscast_folder(config    toruscast_broadcast toruscast_log toruscast_net)
toruscast_folder(site      toruscast_config)
toruscast_folder(daemon    toruscast_config toruscast_replica nlohmann_json::nlohmann_json)
toruscast_folder(client    Threads::Threads)
toruscast_folder(command   toruscast_client toruscast_config nlohmann_json::nlohmann_json)
toruscast_folder(apply     toruscast_command toruscast_state toruscast_reconfig)
toruscast_folder(cli       toruscast_apply toruscast_site toruscast_rollcall ${PROMETHEUS_CORE})

# The client library takes rollout/ and these files from wire/, so that its users need link nothing
# else.
file(GLOB rollout_sources CONFIGURE_DEPENDS src/rollout/*.cc)
target_sources(toruscast_client PRIVATE ${rollout_sources})
target_sources(toruscast_client PRIVATE src/wire/client_frames.cc src/wire/lz4_decoder.cc
                                        src/wire/zstd_decoder.cc src/wire/targets.cc)
target_sources(toruscast_standby PRIVATE src/rollout/record.cc)

if(IPSEC_MB AND IPSEC_MB_HAS_VAES)
  target_link_libraries(toruscast_net PUBLIC ${IPSEC_MB})
  target_compile_definitions(toruscast_net PRIVATE TORUSCAST_IPSEC_MB)
endif()

toruscast_program(toruscastd daemon)
toruscast_program(toruscast  cli)
set_property(SOURCE src/wire/release.cc PROPERTY COMPILE_DEFINITIONS TORUSCAST_VERSION="${PROJECT_VERSION}")

# These stay out of the unity batches. The first defines a macro before any header of OpenSSL is
# read. The linker must be able to take each of the others alone, since it is in two libraries, or
# a test replaces it.
set_property(SOURCE src/wire/hash.cc src/wire/client_frames.cc src/wire/lz4_decoder.cc
                    src/wire/zstd_decoder.cc src/wire/targets.cc src/rollout/record.cc src/wire/release.cc
                    src/net/topology_validator.cc PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)

include(cmake/install.cmake)

add_executable(links_bench bench/links.cc)
target_link_libraries(links_bench PRIVATE toruscast_net)
add_executable(interfaces_bench bench/interfaces.cc)
target_link_libraries(interfaces_bench PRIVATE toruscast_client)
add_executable(log_bench bench/log.cc)
target_link_libraries(log_bench PRIVATE toruscast_log)
add_executable(log_history_bench bench/log_history.cc)
target_link_libraries(log_history_bench PRIVATE toruscast_log)

enable_testing()
add_subdirectory(lab)
add_executable(compression_bench bench/compression.cc)
target_link_libraries(compression_bench PRIVATE toruscast_lab_load)
find_package(GTest CONFIG QUIET)
if(TARGET GTest::gmock)
  add_subdirectory(tests)
else()
  message(STATUS "Leaving out the tests, which need GoogleTest. `make test` installs it.")
endif()

# This gains the product nothing, and is off because of what it needs. `make peers` turns it on, to
# compare with other systems. No journal entry covers it: see bench/README.md.
option(TORUSCAST_PEERS "Build bench/peers, which needs Redis and Open MPI" OFF)
if(TORUSCAST_PEERS)
  add_subdirectory(bench/peers)
endif()
