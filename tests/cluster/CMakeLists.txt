# Real processes, seen from outside. See harness.py.
add_subdirectory(guests)

add_library(calendar_ahead MODULE EXCLUDE_FROM_ALL calendar_ahead.c)
add_library(slow_reads MODULE EXCLUDE_FROM_ALL slow_reads.c)
add_library(small_disk MODULE EXCLUDE_FROM_ALL small_disk.c)
add_dependencies(tests calendar_ahead slow_reads small_disk)

# It stands for the last release: it neither reads nor writes the newest format.
tercet_program(last_release ${PROJECT_BINARY_DIR}/last-release EXCLUDE_FROM_ALL
               ${PROJECT_SOURCE_DIR}/src/common/base/format.cpp)
target_compile_definitions(last_release PRIVATE TERCET_FORMATS_UNKNOWN=1)
add_dependencies(tests last_release)

tercet_python_tests(cluster)

# With a real build of that release, the tests above take it. This keeps the stand-in tested.
if(last-release IN_LIST optional_suites)
  add_test(NAME cluster.rolling_upgrade.from_the_stand_in
           COMMAND Python3::Interpreter -B -m unittest --verbose test_rolling_upgrade.RollingUpgrade
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(cluster.rolling_upgrade.from_the_stand_in PROPERTIES TIMEOUT 900 LABELS quiet
                       ENVIRONMENT TERCET_BUILD=${PROJECT_BINARY_DIR})
endif()
