# The promises, checked from outside. README.md has the long run, which asserts times as well.
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

add_library(promises_calendar MODULE EXCLUDE_FROM_ALL calendar.c)
add_dependencies(tests promises_calendar)

add_test(NAME promises COMMAND Python3::Interpreter -B run.py --build ${PROJECT_BINARY_DIR}
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(promises PROPERTIES TIMEOUT 900 LABELS cluster)
