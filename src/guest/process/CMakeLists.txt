tercet_library(absl::strings PkgConfig::sodium tercet::guest::crypto tercet::guest::files tercet::guest::translator)
