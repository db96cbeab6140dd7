file(GLOB sources CONFIGURE_DEPENDS checker/*.cpp)
add_executable(golden_test EXCLUDE_FROM_ALL ${sources})
target_include_directories(golden_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(golden_test PRIVATE -O0)
target_compile_definitions(golden_test PRIVATE GOLDEN_FILES="${CMAKE_CURRENT_SOURCE_DIR}")
target_link_libraries(golden_test PRIVATE tercet::host::core tercet::cluster::membership tercet::gateway::relay
                                          tercet::fakes wasm_kit GTest::gmock_main)
add_dependencies(tests golden_test)
add_test(NAME golden COMMAND golden_test)
