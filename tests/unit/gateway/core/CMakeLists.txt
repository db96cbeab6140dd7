tercet_unit_test(gateway tercet::gateway::core tercet::host::core tercet::controller::core
                 tercet::fakes)
add_dependencies(gateway_test guests hello_wasm mirror_wasm mortal_wasm payroll_wasm)
target_compile_definitions(gateway_test PRIVATE BUILD_FOLDER="${PROJECT_BINARY_DIR}")
tercet_test_in_older_formats(gateway 4)
