# How tests are given to CTest: in small pieces, so that a pool of jobs stays full. A test's label
# says in which phase of tools/run-tests it runs: `compute`, `fuzz`, `quiet`, or with none, among the clusters.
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

add_library(no_threads OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/tests/support/no_threads.cpp)
add_library(free_lost_frames OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/tests/support/free_lost_frames.cpp)

# tercet_unit_test(NAME [REAL_TIME] [THREADS] DEPENDENCY...) makes the current folder the test program
# NAME_test. REAL_TIME says that its cases wait on real timers, threads or sockets. THREADS says only
# that they start threads. With neither, the program may start none, so the thread sanitizer skips it.
function(tercet_unit_test name)
  cmake_parse_arguments(suite "REAL_TIME;THREADS" "" "" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  # At -O0 tests compile soonest, but the linker then takes their slow copies of inline functions.
  # Under a sanitizer that costs more than it saves.
  if(NOT TERCET_SANITIZE OR suite_REAL_TIME)
    target_compile_options(${name}_test PRIVATE -O0)
  endif()
  target_link_libraries(${name}_test PRIVATE ${suite_UNPARSED_ARGUMENTS} GTest::gmock_main)
  if(TERCET_SANITIZE MATCHES address)
    target_link_libraries(${name}_test PRIVATE free_lost_frames)
  endif()
  if(NOT suite_REAL_TIME AND NOT suite_THREADS)
    if(TERCET_SANITIZE MATCHES thread)
      return()
    elseif(NOT TERCET_SANITIZE)
      target_link_libraries(${name}_test PRIVATE no_threads)
    endif()
  endif()
  add_dependencies(tests ${name}_test)
  list(LENGTH sources count)
  math(EXPR shards "(${count} + 2) / 3")
  if(suite_REAL_TIME)
    tercet_shards(unit.${name} ${name}_test ${shards} quiet)
  else()
    tercet_shards(unit.${name} ${name}_test ${shards} compute)
  endif()
endfunction()

# tercet_test_in_older_formats(NAME SHARDS) runs NAME_test again, with its guests in the last
# release's format. See tests/support/tested_format.h.
function(tercet_test_in_older_formats name shards)
  tercet_shards(format5.${name} ${name}_test ${shards} compute)
  get_directory_property(tests TESTS)
  list(FILTER tests INCLUDE REGEX ^format5)
  set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT TERCET_TEST_FORMAT=5)
endfunction()

# tercet_python_tests(PREFIX [PYTHON INTERPRETER]) adds the cases of the current folder's test_*.py
# as PREFIX.module.Class.case. They are listed when CTest starts, so a new one needs no registration.
function(tercet_python_tests prefix)
  cmake_parse_arguments(suite "" PYTHON "" PYTHON ${Python3_EXECUTABLE} ${ARGN})
  set(environment TERCET_BUILD=${PROJECT_BINARY_DIR}
                  PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster:${PROJECT_SOURCE_DIR}/tests/tenant)
  if(last-release IN_LIST optional_suites)
    list(APPEND environment TERCET_LAST_RELEASE=${TERCET_LAST_RELEASE})
  endif()
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/PythonTests.cmake.in python_tests.cmake @ONLY)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/python_tests.cmake)
endfunction()
