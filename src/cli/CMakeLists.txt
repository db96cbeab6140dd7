tercet_library(cli
  CLI11::CLI11
  tercet::assets
  tercet::audit
  tercet::bench
  tercet::client
  tercet::launch
  tercet::leak
  tercet::node
  tercet::plan
  tercet::solo
)

add_executable(tercet main.cpp)
target_link_libraries(tercet PRIVATE tercet::cli)
target_compile_definitions(tercet PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
set_target_properties(tercet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
