tercet_library(cli
  tercet::base
  CLI11::CLI11
)

add_executable(tercet main.cpp)
target_link_libraries(tercet PRIVATE tercet::cli)
target_compile_definitions(tercet PRIVATE TERCET_VERSION="${PROJECT_VERSION}")
set_target_properties(tercet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
