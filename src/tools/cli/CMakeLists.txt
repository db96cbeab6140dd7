tercet_library(
  CLI11::CLI11
  tercet::gateway::main
  tercet::host::main
  tercet::node::assets
  tercet::tools::client
  tercet::tools::lab::audit
  tercet::tools::lab::bench
  tercet::tools::lab::deadline
  tercet::tools::lab::leak
  tercet::tools::lab::plan
  tercet::tools::launch
  tercet::tools::rotation
  tercet::tools::scaffold
  tercet::tools::solo
)

add_executable(tercet main.cpp)
target_link_libraries(tercet PRIVATE tercet::tools::cli)
target_compile_definitions(tercet PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
set_target_properties(tercet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# See memory_setup.h.
set(layout ${CMAKE_CURRENT_SOURCE_DIR}/request_code.ld)
target_link_options(tercet PRIVATE LINKER:-z,max-page-size=0x200000 LINKER:-T,${layout})
set_target_properties(tercet PROPERTIES LINK_DEPENDS ${layout})
# A sanitizer has an allocator of its own.
if(NOT TERCET_SANITIZE)
  find_library(TERCET_MIMALLOC NAMES libmimalloc.so.2 REQUIRED)
endif()
set_source_files_properties(memory_setup.cpp PROPERTIES
  COMPILE_DEFINITIONS TERCET_MIMALLOC="${TERCET_MIMALLOC}")
