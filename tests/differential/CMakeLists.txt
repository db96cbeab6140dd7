add_executable(differential_test EXCLUDE_FROM_ALL differential_test.cpp counter.cpp go_shapes.cpp
               oracle.cpp)
target_compile_options(differential_test PRIVATE -O0)
# wabt's interpreter headers do not compile as C++20.
set_source_files_properties(oracle.cpp PROPERTIES COMPILE_OPTIONS -std=c++17)
target_link_libraries(differential_test PRIVATE module_mutator wasm_kit GTest::gmock_main)
add_dependencies(tests differential_test)
tercet_shards(differential differential_test 4 compute)
