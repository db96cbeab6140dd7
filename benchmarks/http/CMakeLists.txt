add_executable(http_benchmark EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(http_benchmark PRIVATE tercet::gateway::front CLI11::CLI11)
add_dependencies(benchmarks http_benchmark)
