tercet_library(absl::flat_hash_set tercet::common::model tercet::common::runtime)
