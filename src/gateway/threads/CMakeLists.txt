tercet_library(absl::flat_hash_map absl::flat_hash_set tercet::gateway::front tercet::gateway::load)
