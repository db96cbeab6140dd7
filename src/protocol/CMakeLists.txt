tercet_library(protocol tercet::model absl::flat_hash_map)
