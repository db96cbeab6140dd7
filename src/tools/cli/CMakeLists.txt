tercet_library(
  tercet::archiver::main
  tercet::gateway::main
  tercet::host::main
  tercet::tools::fleet
  tercet::tools::rotation
  tercet::tools::tenant
)

# tercet_program(TARGET FOLDER [ARGUMENT...]) links the command as FOLDER/tercet.
function(tercet_program target folder)
  add_executable(${target} ${ARGN} ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/main.cpp)
  target_link_libraries(${target} PRIVATE tercet::tools::cli)
  target_compile_definitions(${target} PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
  # See memory_setup.h.
  set(layout ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/request_code.ld)
  target_link_options(${target} PRIVATE LINKER:-z,max-page-size=0x200000 LINKER:-T,${layout})
  set_target_properties(${target} PROPERTIES OUTPUT_NAME tercet RUNTIME_OUTPUT_DIRECTORY ${folder}
                        LINK_DEPENDS ${layout})
endfunction()

tercet_program(tercet ${PROJECT_BINARY_DIR})

# A program in which guests may share several hosts. Under the placement rule, hosts with ten busy
# replicas need 21 hosts and 70 guests, which is more than one machine can run. With the rule waived
# they need three. That lets a neighbour learn from timing, so this is built only on request and is
# never installed. It is for the benchmark `dense`: see journal/dense-traffic.md.
file(GLOB placement ${PROJECT_SOURCE_DIR}/src/controller/placement/*.cpp)
tercet_program(rule_waived ${PROJECT_BINARY_DIR}/rule-waived EXCLUDE_FROM_ALL ${placement})
target_compile_definitions(rule_waived PRIVATE TERCET_WAIVE_PLACEMENT_RULE)

# A sanitizer has an allocator of its own.
if(NOT TERCET_SANITIZE)
  find_library(TERCET_MIMALLOC NAMES libmimalloc.so.2 REQUIRED)
endif()
set_source_files_properties(memory_setup.cpp PROPERTIES
  COMPILE_DEFINITIONS TERCET_MIMALLOC="${TERCET_MIMALLOC}")
