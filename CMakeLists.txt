cmake_minimum_required(VERSION 3.25)
project(tercet VERSION 0.1.0 LANGUAGES C CXX)

option(TERCET_SANITIZE "Build with the address and undefined-behaviour sanitizers" OFF)
option(TERCET_FUZZ "Build the libFuzzer targets (needs clang)" OFF)

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

enable_testing()
tercet_add_folders(src)
foreach(folder guests tests benchmarks)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()
