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

# A sanitizer has an allocator of its own.
if(NOT TERCET_SANITIZE)
  find_library(TERCET_MIMALLOC NAMES libmimalloc.so.2 REQUIRED)
endif()
set_source_files_properties(memory_setup.cpp PROPERTIES
  COMPILE_DEFINITIONS TERCET_MIMALLOC="${TERCET_MIMALLOC}")
