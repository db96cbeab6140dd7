add_executable(clock_benchmark EXCLUDE_FROM_ALL main.cpp crypto_programs.cpp json_programs.cpp
               programs.cpp)
target_link_libraries(clock_benchmark PRIVATE tercet::guest::replica wasm_kit)
add_dependencies(benchmarks clock_benchmark)
target_include_directories(clock_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
