tercet_library(absl::flat_hash_map tercet::controller::state)
