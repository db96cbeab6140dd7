tercet_library(absl::strings PkgConfig::sodium tercet::guest::files tercet::guest::translator)
