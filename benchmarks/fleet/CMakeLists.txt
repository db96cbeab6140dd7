add_executable(fleet_stages EXCLUDE_FROM_ALL stages.cpp)
target_link_libraries(fleet_stages PRIVATE tercet::platform::trace)
add_dependencies(benchmarks fleet_stages)
