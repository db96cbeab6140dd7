tercet_library(cli
  CLI11::CLI11
  tercet::audit
  tercet::assets
  tercet::base
  tercet::bench
  tercet::client
  tercet::leak
  tercet::plan
  tercet::solo
  tercet::launch
  tercet::node
)

add_executable(tercet main.cpp)
target_link_libraries(tercet PRIVATE tercet::cli)
target_compile_definitions(tercet PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
set_target_properties(tercet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
