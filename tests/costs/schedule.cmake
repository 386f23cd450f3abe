# Tells CTest how many cores to reserve for each test, and which tests to start first. A fresh clone
# has no timings of its own, so they come from costs.txt, which `tests/costs/record` writes.

# Put this before the command of a test that starts daemons.
set(metered python3 -B ${CMAKE_CURRENT_LIST_DIR}/meter)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/costs.txt)
file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/costs.txt costs REGEX "^[^#]")
foreach(line ${costs})
  string(REPLACE " " ";" fields ${line})
  list(POP_FRONT fields test)
  set(cost_of_${test} ${fields})
endforeach()

# Call this last in each folder that adds tests. It leaves a test's own PROCESSORS as it is.
function(toruscast_schedule_tests)
  get_directory_property(tests TESTS)
  foreach(test ${tests})
    get_test_property(${test} LABELS labels)
    get_test_property(${test} PROCESSORS own_cores)
    get_test_property(${test} RUN_SERIAL alone)

    # A test that has not been measured is taken to be rather long, lest it start last.
    if(DEFINED cost_of_${test})
      list(GET cost_of_${test} 0 seconds)
      list(GET cost_of_${test} 1 cores)
    elseif(cluster IN_LIST labels)
      set(seconds 60)
      set(cores 2)
    else()
      set(seconds 60)
      set(cores 1)
    endif()
    if(own_cores)
      set(cores ${own_cores})
    endif()

    # CTest starts the dearest test that fits. A wide test never fits while narrow ones take each
    # core that comes free, so width counts as well as length.
    math(EXPR cost "${seconds} + 50 * ${cores}")
    if(alone)
      set(cost 10000)
    endif()
    set_tests_properties(${test} PROPERTIES PROCESSORS ${cores} COST ${cost})
  endforeach()
endfunction()
