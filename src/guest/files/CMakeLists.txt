tercet_library(absl::btree tercet::common::model tercet::guest::memory)
