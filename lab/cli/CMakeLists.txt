tercet_library(
  tercet::lab::audit
  tercet::lab::deadline
  tercet::lab::leak
  tercet::lab::plan
  tercet::tools::command
)

add_executable(tercet-lab main.cpp)
target_link_libraries(tercet-lab PRIVATE tercet::lab::cli)
# A quarter of the load generator's time would go to the C library's allocator.
if(NOT TERCET_SANITIZE)
  target_link_libraries(tercet-lab PRIVATE ${TERCET_MIMALLOC})
endif()
target_compile_definitions(tercet-lab PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
set_target_properties(tercet-lab PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(tercet tercet-lab)
