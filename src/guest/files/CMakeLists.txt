tercet_library(absl::btree absl::inlined_vector tercet::guest::memory)
