tercet_unit_test(compiler wasm_kit)
