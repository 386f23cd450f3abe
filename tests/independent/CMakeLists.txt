add_test(NAME independent_checker
         COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/promises_test.py)
set_tests_properties(independent_checker PROPERTIES LABELS unit)

add_test(NAME independent
         COMMAND ${metered} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --bin $<TARGET_FILE_DIR:toruscastd>)
set_tests_properties(independent PROPERTIES LABELS cluster RUN_SERIAL ON TIMEOUT 900)

add_test(NAME independent_service
         COMMAND ${metered} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --bin $<TARGET_FILE_DIR:toruscastd>
                 --suite service --shape 3x3 --controllers 2)
set_tests_properties(independent_service PROPERTIES LABELS cluster RUN_SERIAL ON TIMEOUT 900 SKIP_RETURN_CODE 77)

add_test(NAME independent_features
         COMMAND ${metered} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --bin $<TARGET_FILE_DIR:toruscastd>
                 --suite features-short --shape 3x3 --controllers 2)
set_tests_properties(independent_features PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 300 SKIP_RETURN_CODE 77)

toruscast_schedule_tests()
