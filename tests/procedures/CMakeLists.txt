# Between them, these seeds take every kind of step.
foreach(seed 33 73 85 96)
  add_test(NAME procedures/${seed} COMMAND ${metered} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --seed ${seed})
  set_tests_properties(procedures/${seed} PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600
                       ENVIRONMENT TORUSCAST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

foreach(seed 28 437)
  add_test(NAME procedures/approvals/${seed}
           COMMAND ${metered} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --approvals --seed ${seed})
  set_tests_properties(procedures/approvals/${seed} PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600
                       ENVIRONMENT TORUSCAST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

add_test(NAME procedures/approvals/under_load
         COMMAND ${metered} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --approvals --seed 1
                 --only take_over_under_load take_over_under_load replace_approvers take_over_under_load)
set_tests_properties(procedures/approvals/under_load PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600
                     ENVIRONMENT TORUSCAST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

toruscast_schedule_tests()
