# NAME_fuzz.cc becomes the libFuzzer program fuzz/NAME, linked with the rest of the arguments.
add_custom_target(fuzzers)
function(toruscast_fuzzer name)
  add_executable(${name}_fuzz ${name}_fuzz.cc)
  set_target_properties(${name}_fuzz PROPERTIES
    OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz)
  target_include_directories(${name}_fuzz PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_fuzz PRIVATE -fsanitize=fuzzer ${ARGN})
  add_dependencies(fuzzers ${name}_fuzz)
endfunction()

toruscast_fuzzer(carrier toruscast_wire)
toruscast_fuzzer(client  toruscast_wire)
toruscast_fuzzer(config  toruscast_config)
toruscast_fuzzer(entry   toruscast_wire)
toruscast_fuzzer(key     toruscast_net)
toruscast_fuzzer(link    toruscast_net)
toruscast_fuzzer(log     toruscast_lab_disk)
toruscast_fuzzer(node    toruscast_lab_disk)
