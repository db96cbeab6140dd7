tercet_unit_test(wasm wasm_kit)
