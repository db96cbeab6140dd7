# How tests are given to CTest: in small pieces, so that a pool of jobs stays full. A test's label
# says in which phase of tools/run-tests it runs: `compute`, `quiet`, or with neither, among the clusters.
find_package(GTest REQUIRED)
find_package(Python3 REQUIRED COMPONENTS Interpreter)
# Only Debian's own Python has Debian's modules.
find_program(TERCET_DEBIAN_PYTHON python3 HINTS /usr/bin REQUIRED)
enable_testing()

set(TERCET_WITH "" CACHE STRING "The optional suites, as `make test WITH=...` names and prepares them")
string(REPLACE " " ";" optional_suites "${TERCET_WITH}")

# Everything that only `make test` needs hangs off this target.
add_custom_target(tests)

# tercet_shards(NAME PROGRAM COUNT LABEL) divides a GoogleTest program among NAME.0, NAME.1 and so on.
function(tercet_shards name program count label)
  math(EXPR last "${count} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}.${shard} COMMAND ${program})
    set_tests_properties(${name}.${shard} PROPERTIES LABELS "${label};on_disk"
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${shard}")
    if(TERCET_SANITIZE MATCHES thread)
      # This sanitizer takes the helper process of platform/faults/cpu_denial.h for a fork, and breaks.
      set_property(TEST ${name}.${shard} APPEND PROPERTY ENVIRONMENT
                   "GTEST_FILTER=-FaultsTest.DeniedCpu*:FaultsTest.APause*")
    endif()
  endforeach()
endfunction()

# tercet_unit_test(NAME [REAL_TIME] DEPENDENCY...) makes the current folder the test program NAME_test.
# REAL_TIME says that its cases wait on real timers, threads or sockets.
function(tercet_unit_test name)
  cmake_parse_arguments(suite REAL_TIME "" "" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_test PRIVATE -O0)
  target_link_libraries(${name}_test PRIVATE ${suite_UNPARSED_ARGUMENTS} GTest::gmock_main)
  add_dependencies(tests ${name}_test)
  list(LENGTH sources count)
  math(EXPR shards "(${count} + 2) / 3")
  if(suite_REAL_TIME)
    tercet_shards(unit.${name} ${name}_test ${shards} quiet)
  else()
    tercet_shards(unit.${name} ${name}_test ${shards} compute)
  endif()
endfunction()

# tercet_test_in_older_formats(NAME SHARDS) runs NAME_test again, with its guests in each older
# format that runs. See tests/support/tested_format.h.
function(tercet_test_in_older_formats name shards)
  foreach(format 3 4)
    tercet_shards(format${format}.${name} ${name}_test ${shards} compute)
    get_directory_property(tests TESTS)
    list(FILTER tests INCLUDE REGEX ^format${format})
    set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT TERCET_TEST_FORMAT=${format})
  endforeach()
endfunction()

# tercet_python_tests(PREFIX [PYTHON INTERPRETER]) adds the cases of the current folder's test_*.py
# as PREFIX.module.Class.case. They are listed when CTest starts, so a new one needs no registration.
function(tercet_python_tests prefix)
  cmake_parse_arguments(suite "" PYTHON "" PYTHON ${Python3_EXECUTABLE} ${ARGN})
  set(environment TERCET_BUILD=${PROJECT_BINARY_DIR}
                  PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster:${PROJECT_SOURCE_DIR}/tests/tenant)
  if(last-release IN_LIST optional_suites)
    list(APPEND environment TERCET_LAST_RELEASE=${PROJECT_SOURCE_DIR}/build-last-release
                            TERCET_FORMAT4_RELEASE=${PROJECT_SOURCE_DIR}/build-format4-release
                            TERCET_FORMAT2_RELEASE=${PROJECT_SOURCE_DIR}/build-format2-release)
  endif()
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/PythonTests.cmake.in python_tests.cmake @ONLY)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/python_tests.cmake)
endfunction()
