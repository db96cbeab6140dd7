tercet_unit_test(compiler THREADS wasm_kit)
