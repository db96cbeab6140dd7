add_executable(storage_benchmark EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(storage_benchmark PRIVATE tercet::host::storage tercet::platform::disk)
add_dependencies(benchmarks storage_benchmark)
