tercet_library(tercet::guest::binary tercet::guest::memory)

# A fused multiply-add rounds once where WebAssembly rounds twice.
target_compile_options(tercet_guest_wasm PRIVATE -ffp-contract=off -fno-math-errno)
