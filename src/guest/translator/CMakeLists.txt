tercet_library(tercet::guest::wasm)
target_link_libraries(tercet_guest_translator PRIVATE wabt::wabt absl::flat_hash_map)

# A fused multiply-add rounds once where WebAssembly rounds twice.
target_compile_options(tercet_guest_translator PRIVATE -ffp-contract=off -fno-math-errno)
# Thousands of tiny handlers: their debugging information would double the time to compile them.
set_source_files_properties(catalog.cpp c_idioms.cpp go_idioms.cpp wider_pairs.cpp PROPERTIES
  COMPILE_OPTIONS "-O2;-g0;-fno-stack-protector;-falign-functions=32")
