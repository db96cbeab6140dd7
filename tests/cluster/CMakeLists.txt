# Real processes, seen from outside. Each test_*.py is one CTest test; see harness.py.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_subdirectory(guests)

add_library(calendar_ahead MODULE EXCLUDE_FROM_ALL calendar_ahead.c)
add_library(slow_reads MODULE EXCLUDE_FROM_ALL slow_reads.c)
add_dependencies(tests calendar_ahead slow_reads)

# It stands for the last release: it neither reads nor writes the newest format.
tercet_program(last_release ${PROJECT_BINARY_DIR}/last-release EXCLUDE_FROM_ALL
               ${PROJECT_SOURCE_DIR}/src/common/base/format.cpp)
target_compile_definitions(last_release PRIVATE TERCET_FORMATS_UNKNOWN=1)
# This one knows only the first format.
tercet_program(first_release ${PROJECT_BINARY_DIR}/first-release EXCLUDE_FROM_ALL
               ${PROJECT_SOURCE_DIR}/src/common/base/format.cpp)
target_compile_definitions(first_release PRIVATE TERCET_FORMATS_UNKNOWN=2)
add_dependencies(tests first_release last_release)

file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite ${suites})
  cmake_path(GET suite STEM module)
  string(REGEX REPLACE "^test_" "cluster." name ${module})
  add_test(NAME ${name} COMMAND Python3::Interpreter -m unittest --verbose ${module}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 LABELS cluster
                       ENVIRONMENT TERCET_BUILD=${PROJECT_BINARY_DIR})
endforeach()
