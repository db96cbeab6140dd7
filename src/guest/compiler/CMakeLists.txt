tercet_library(tercet::guest::translator)
target_link_libraries(tercet_guest_compiler PRIVATE wabt::wabt absl::flat_hash_map)
# Xbyak writes x86-64 on any processor.
target_compile_definitions(tercet_guest_compiler PRIVATE XBYAK64)
