add_executable(storage_benchmark EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(storage_benchmark PRIVATE tercet::storage tercet::net)
add_dependencies(benchmarks storage_benchmark)
