tercet_library(guest tercet::wasm tercet::state tercet::model absl::strings PkgConfig::sodium)
