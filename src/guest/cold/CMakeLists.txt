tercet_library(absl::flat_hash_map tercet::common::model tercet::common::runtime)
