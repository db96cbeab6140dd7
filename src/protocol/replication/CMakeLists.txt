tercet_library(absl::flat_hash_map absl::inlined_vector tercet::protocol::archive tercet::protocol::meters)
