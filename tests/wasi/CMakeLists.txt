set(TERCET_WASI_TESTSUITE ${PROJECT_SOURCE_DIR}/../shared/wasi-testsuite CACHE PATH
    "The branch prod/testsuite-base of WebAssembly/wasi-testsuite")

add_executable(wasi_test EXCLUDE_FROM_ALL main.cpp)
target_compile_options(wasi_test PRIVATE -O0)
target_link_libraries(wasi_test PRIVATE tercet::guest::replica nlohmann_json::nlohmann_json)
add_dependencies(tests wasi_test)
add_test(NAME wasi COMMAND wasi_test ${TERCET_WASI_TESTSUITE})
set_tests_properties(wasi PROPERTIES SKIP_RETURN_CODE 77 LABELS compute)
