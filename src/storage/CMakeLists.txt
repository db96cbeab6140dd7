tercet_library(storage tercet::model tercet::runtime absl::flat_hash_set)
