tercet_library(absl::flat_hash_set tercet::guest::cold)
