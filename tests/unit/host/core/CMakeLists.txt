tercet_unit_test(host tercet::host::core tercet::fakes wasm_kit)
add_dependencies(host_test guests)
target_compile_definitions(host_test PRIVATE BUILD_FOLDER="${PROJECT_BINARY_DIR}")
