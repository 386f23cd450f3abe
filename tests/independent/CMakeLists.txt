find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

add_test(NAME independent_checker
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/promises_test.py)
set_tests_properties(independent_checker PROPERTIES LABELS unit)

add_test(NAME independent
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py --bin $<TARGET_FILE_DIR:toruscastd>)
set_tests_properties(independent PROPERTIES LABELS cluster RUN_SERIAL ON TIMEOUT 900)
