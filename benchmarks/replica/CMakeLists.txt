add_library(shop STATIC EXCLUDE_FROM_ALL shop.cpp)
target_compile_definitions(shop PRIVATE GUESTS="${PROJECT_BINARY_DIR}/guests")
target_link_libraries(shop PUBLIC tercet::guest::replica tercet::lab::bench)
add_dependencies(shop guests)

add_executable(replica_benchmark EXCLUDE_FROM_ALL cold_host.cpp main.cpp)
target_link_libraries(replica_benchmark PRIVATE shop tercet::host::storage tercet::platform::disk)

add_executable(program_benchmark EXCLUDE_FROM_ALL program_main.cpp)
target_link_libraries(program_benchmark PRIVATE shop tercet::guest::compiler)
add_dependencies(benchmarks replica_benchmark program_benchmark)
