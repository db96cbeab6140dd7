tercet_guest(ledger_kernel kernels/ledger.c ${PROJECT_SOURCE_DIR}/guests/payments/ledger.c
             ${PROJECT_SOURCE_DIR}/guests/common/json_reader.c)
tercet_guest(hash_kernel kernels/hash.c)
tercet_guest(sort_kernel kernels/sort.c)
tercet_guest(library_kernel kernels/library.c)

add_executable(interpreter_benchmark EXCLUDE_FROM_ALL main.cpp)
target_compile_definitions(interpreter_benchmark PRIVATE KERNELS="${CMAKE_CURRENT_BINARY_DIR}")
target_link_libraries(interpreter_benchmark PRIVATE tercet::guest::translator)
add_dependencies(interpreter_benchmark ledger_kernel_wasm hash_kernel_wasm sort_kernel_wasm
                 library_kernel_wasm)
add_dependencies(benchmarks interpreter_benchmark)
