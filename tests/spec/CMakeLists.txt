set(TERCET_WASM_SPEC ${PROJECT_SOURCE_DIR}/../shared/wasm-spec CACHE PATH
    "The .wast files of the WebAssembly 2.0 core test suite")

add_executable(spec_test EXCLUDE_FROM_ALL main.cpp script.cpp world.cpp)
target_compile_options(spec_test PRIVATE -O0)
target_link_libraries(spec_test PRIVATE tercet::guest::translator)
add_dependencies(tests spec_test)
add_test(NAME spec COMMAND spec_test ${TERCET_WASM_SPEC} ${CMAKE_CURRENT_SOURCE_DIR}/spectest.wast
                           ${CMAKE_CURRENT_BINARY_DIR}/converted)
set_tests_properties(spec PROPERTIES SKIP_RETURN_CODE 77 LABELS compute)
