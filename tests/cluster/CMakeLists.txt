# Real processes, seen from outside. Each test_*.py is one CTest test; see harness.py.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_subdirectory(guests)

add_library(calendar_ahead MODULE EXCLUDE_FROM_ALL calendar_ahead.c)
add_library(slow_reads MODULE EXCLUDE_FROM_ALL slow_reads.c)
add_dependencies(tests calendar_ahead slow_reads)

# Each stands for an earlier release: it neither reads nor writes the formats that came after it.
set(formats_unknown 0)
foreach(release last second first)
  math(EXPR formats_unknown "${formats_unknown} + 1")
  tercet_program(${release}_release ${PROJECT_BINARY_DIR}/${release}-release EXCLUDE_FROM_ALL
                 ${PROJECT_SOURCE_DIR}/src/common/base/format.cpp)
  target_compile_definitions(${release}_release PRIVATE TERCET_FORMATS_UNKNOWN=${formats_unknown})
  add_dependencies(tests ${release}_release)
endforeach()

file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite ${suites})
  cmake_path(GET suite STEM module)
  string(REGEX REPLACE "^test_" "cluster." name ${module})
  add_test(NAME ${name} COMMAND Python3::Interpreter -m unittest --verbose ${module}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 LABELS cluster
                       ENVIRONMENT TERCET_BUILD=${PROJECT_BINARY_DIR})
endforeach()
