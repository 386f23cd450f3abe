include(costs/schedule.cmake)

add_custom_target(unit_tests)

# One test program for each folder here, linked with the rest of the arguments.
function(toruscast_unit_tests folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  add_executable(${folder}_test ${sources})
  set_target_properties(${folder}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_include_directories(${folder}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${folder}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  add_dependencies(unit_tests ${folder}_test)
  add_test(NAME ${folder} COMMAND ${folder}_test)
  set_tests_properties(${folder} PROPERTIES LABELS unit)
endfunction()

# For a program that takes minutes. The test with the folder's name is the first.
function(toruscast_shards folder count)
  set_tests_properties(${folder} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=0")
  math(EXPR last "${count} - 1")
  foreach(shard RANGE 1 ${last})
    add_test(NAME ${folder}_shard_${shard} COMMAND ${folder}_test)
    set_tests_properties(${folder}_shard_${shard} PROPERTIES LABELS unit
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

toruscast_unit_tests(torus toruscast_torus toruscast_wire)
toruscast_unit_tests(wire toruscast_wire)
toruscast_unit_tests(broadcast toruscast_broadcast)
toruscast_unit_tests(rollcall toruscast_lab_rogue)
toruscast_unit_tests(log toruscast_lab_disk toruscast_consensus)
toruscast_unit_tests(state toruscast_state toruscast_lab_disk)

toruscast_unit_tests(sim toruscast_lab_sim)
toruscast_shards(sim 44)
add_test(NAME sim_seeds COMMAND toruscast-lab sim --jobs 8 --seeds 2000)
add_test(NAME sim_seeds_level_3 COMMAND toruscast-lab sim --jobs 2 --seeds 600 --level 3)
set_tests_properties(sim_seeds_level_3 PROPERTIES LABELS sim PROCESSORS 2)
add_test(NAME sim_slow_nodes COMMAND toruscast-lab sim --slow-nodes --jobs 4 --seeds 24)
add_test(NAME sim_slow_nodes_harsh COMMAND toruscast-lab sim --slow-nodes --jobs 4 --seed 1000 --seeds 8)
set_tests_properties(sim_slow_nodes sim_slow_nodes_harsh PROPERTIES LABELS sim PROCESSORS 4)
add_test(NAME sim_apply COMMAND toruscast-lab sim --apply --jobs 2 --seeds 100)
add_test(NAME sim_trials COMMAND toruscast-lab sim --trials --jobs 2 --seeds 100)
set_tests_properties(sim_apply sim_trials PROPERTIES LABELS sim PROCESSORS 2)
add_test(NAME sim_failed_seeds COMMAND toruscast-lab sim --keep-going --jobs 2
                                       --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/sim/failed_seeds.txt)
add_test(NAME sim_seeds_early COMMAND toruscast-lab sim --jobs 8 --seeds 2000 --early-answers)
add_test(NAME sim_failed_seeds_early COMMAND toruscast-lab sim --keep-going --jobs 2 --early-answers
                                             --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/sim/failed_seeds.txt)
set_tests_properties(sim_failed_seeds sim_failed_seeds_early PROPERTIES LABELS sim PROCESSORS 2)
# Known issues. It passes only as long as one of these seeds needs an operator.
add_test(NAME sim_known_waits COMMAND toruscast-lab sim --unaided --jobs 1
                                      --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/sim/aided_seeds.txt)
set_tests_properties(sim_known_waits PROPERTIES LABELS sim PASS_REGULAR_EXPRESSION "it went on only after")
# A known issue. It passes only as long as its seed stalls in this way.
add_test(NAME sim_known_issue COMMAND toruscast-lab sim --early-answers --seed 1000000400875)
set_tests_properties(sim_known_issue PROPERTIES LABELS sim
                     PASS_REGULAR_EXPRESSION "stalled: catching up took over 5000 ms with 0 nodes faulty")
add_test(NAME sim_pairs COMMAND toruscast-lab sim --jobs 8 --pairs)
add_test(NAME sim_pairs_early COMMAND toruscast-lab sim --jobs 8 --pairs --early-answers)
add_test(NAME sim_full_size COMMAND toruscast-lab sim --full-size)
set_tests_properties(sim_seeds sim_seeds_early sim_pairs sim_pairs_early PROPERTIES LABELS sim PROCESSORS 8)
set_tests_properties(sim_full_size PROPERTIES LABELS sim)
# It has one thread but takes 4 GB.
cmake_host_system_information(RESULT memory_mib QUERY TOTAL_PHYSICAL_MEMORY)
if(memory_mib LESS 15000)
  set_tests_properties(sim_full_size PROPERTIES RUN_SERIAL ON)
endif()
add_test(NAME planted_bugs_fit COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/planted/run --fit)
add_test(NAME planted_markers COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/planted/markers_test.py)
set_tests_properties(planted_bugs_fit planted_markers PROPERTIES LABELS unit)

toruscast_unit_tests(stalls toruscast_lab_stalls)
add_test(NAME stalls_scattered COMMAND toruscast-lab stalls --shape 8x8x8 --tables triples,scattered --trials 200 --jobs 2)
add_test(NAME stalls_boxes COMMAND toruscast-lab stalls --shape 6x6x6 --tables liars --confirm 1 --jobs 2)
set_tests_properties(stalls stalls_scattered stalls_boxes PROPERTIES LABELS sim PROCESSORS 2)

toruscast_unit_tests(net toruscast_net)
toruscast_unit_tests(config toruscast_site)
toruscast_unit_tests(daemon toruscast_daemon toruscast_client)

toruscast_unit_tests(lab toruscast_lab_fleet toruscast_lab_disk)
target_compile_definitions(lab_test PRIVATE BENCH_FOLDER="${PROJECT_SOURCE_DIR}/bench")
add_test(NAME scale_tables COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/scale_tables_test.py)
set_tests_properties(scale_tables PROPERTIES LABELS unit)

# Any other folder that holds a NAME_test.cc is a test program too. It is linked with the targets
# that its libraries.txt lists, one a line, or else with the simulator and all that it runs.
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cc)
list(TRANSFORM folders REPLACE "/.*" "")
foreach(folder ${folders})
  if(NOT TARGET ${folder}_test)
    set(libraries toruscast_lab_sim)
    file(GLOB list CONFIGURE_DEPENDS ${folder}/libraries.txt)
    if(list)
      set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${list})
      file(STRINGS ${list} libraries)
    endif()
    toruscast_unit_tests(${folder} ${libraries})
  endif()
endforeach()
foreach(folder adoption keys standby)
  toruscast_shards(${folder} 6)
endforeach()

add_test(NAME alerts_lint COMMAND promtool check rules --lint-fatal ${PROJECT_SOURCE_DIR}/packaging/prometheus/alerts.yml)
add_test(NAME alerts COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts/alerts_test.yml)
add_test(NAME alerts_of_outages COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/alerts/outages_test.py)

add_test(NAME model COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/model/run --jobs 2)
set_tests_properties(model PROPERTIES LABELS model PROCESSORS 2)

add_subdirectory(cluster)
add_subdirectory(procedures)

if(TORUSCAST_FUZZ)
  add_subdirectory(fuzz)
endif()

add_subdirectory(independent)

toruscast_schedule_tests()
