tercet_library(bench tercet::load absl::flat_hash_map absl::strings)
