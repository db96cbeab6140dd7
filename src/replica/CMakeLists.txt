tercet_library(replica tercet::guest absl::flat_hash_map PkgConfig::sodium)
