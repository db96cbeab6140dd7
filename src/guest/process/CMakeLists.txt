tercet_library(
  absl::strings
  PkgConfig::sodium
  tercet::common::model
  tercet::guest::files
  tercet::guest::memory
  tercet::guest::wasm
)
