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
# Parsing a command line needs no speed, and CLI11 is slow to optimise.
set_source_files_properties(command.cpp PROPERTIES COMPILE_OPTIONS -O0)

add_executable(tercet main.cpp)
target_link_libraries(tercet PRIVATE tercet::cli)
target_compile_definitions(tercet PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
set_target_properties(tercet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
