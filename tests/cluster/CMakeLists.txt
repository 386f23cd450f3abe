# Tests that start real processes.
function(toruscast_cluster_test name)
  add_test(NAME ${name} COMMAND python3 ${ARGN} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 300)
endfunction()

file(GLOB scenarios CONFIGURE_DEPENDS ../scenarios/*.toml)
foreach(scenario ${scenarios})
  get_filename_component(name ${scenario} NAME_WE)
  toruscast_cluster_test(scenario/${name} run_scenario.py $<TARGET_FILE:toruscast-lab> ${scenario})
endforeach()

toruscast_cluster_test(lab-commands lab_test.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

foreach(name clients daemon)
  toruscast_cluster_test(cluster/${name} -B test_${name}.py -v)
  set_tests_properties(cluster/${name} PROPERTIES ENVIRONMENT TORUSCAST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
