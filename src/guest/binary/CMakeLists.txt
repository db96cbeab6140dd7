tercet_library(tercet::common::spec)
target_link_libraries(tercet_guest_binary PRIVATE wabt::wabt absl::flat_hash_map)
