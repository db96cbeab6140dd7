tercet_library(absl::btree tercet::guest::memory)
