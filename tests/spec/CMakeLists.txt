set(TERCET_WASM_SPEC ${PROJECT_SOURCE_DIR}/../shared/wasm-spec CACHE PATH
    "The .wast files of the WebAssembly 2.0 core test suite")

add_executable(spec_test EXCLUDE_FROM_ALL main.cpp script.cpp world.cpp)
target_compile_options(spec_test PRIVATE -O0)
target_link_libraries(spec_test PRIVATE wasm_kit)
add_dependencies(tests spec_test)
add_test(NAME spec COMMAND spec_test ${TERCET_WASM_SPEC} ${CMAKE_CURRENT_SOURCE_DIR}/spectest.wast
                           ${CMAKE_CURRENT_BINARY_DIR}/converted)
add_test(NAME spec.machine-code
  COMMAND spec_test ${TERCET_WASM_SPEC} ${CMAKE_CURRENT_SOURCE_DIR}/spectest.wast
          ${CMAKE_CURRENT_BINARY_DIR}/converted-for-machine-code --machine-code)
set_tests_properties(spec spec.machine-code PROPERTIES SKIP_RETURN_CODE 77 LABELS compute)
