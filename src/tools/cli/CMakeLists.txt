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
  tercet::tools::solo
)

add_executable(tercet main.cpp)
target_link_libraries(tercet PRIVATE tercet::tools::cli)
target_compile_definitions(tercet PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
set_target_properties(tercet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
