tercet_library(absl::strings PkgConfig::sodium tercet::guest::crypto tercet::guest::files
               tercet::guest::json tercet::guest::translator)
