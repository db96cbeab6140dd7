tercet_library(absl::flat_hash_map PkgConfig::sodium tercet::guest::files)
