tercet_library(audit tercet::record absl::flat_hash_map)
