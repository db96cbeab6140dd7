add_executable(clock_benchmark EXCLUDE_FROM_ALL main.cpp programs.cpp)
target_link_libraries(clock_benchmark PRIVATE tercet::guest::replica wasm_kit)
add_dependencies(benchmarks clock_benchmark)
