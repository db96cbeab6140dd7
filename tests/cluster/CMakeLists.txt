# Real processes, seen from outside. See harness.py.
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

tercet_python_tests(cluster)

# With a real build of the last release, the tests above take that. This keeps the stand-in tested.
if(last-release IN_LIST optional_suites)
  add_test(NAME cluster.rolling_upgrade.from_the_stand_in
           COMMAND Python3::Interpreter -B -m unittest --verbose test_rolling_upgrade.RollingUpgrade
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(cluster.rolling_upgrade.from_the_stand_in PROPERTIES TIMEOUT 900 LABELS quiet
                       ENVIRONMENT TERCET_BUILD=${PROJECT_BINARY_DIR})
endif()
