add_executable(replica_benchmark EXCLUDE_FROM_ALL cold_host.cpp main.cpp shop.cpp)
target_compile_definitions(replica_benchmark PRIVATE GUESTS="${PROJECT_BINARY_DIR}/guests")
target_link_libraries(replica_benchmark PRIVATE tercet::guest::replica tercet::host::storage
                      tercet::platform::net tercet::tools::lab::bench)
add_dependencies(replica_benchmark guests)
add_dependencies(benchmarks replica_benchmark)
