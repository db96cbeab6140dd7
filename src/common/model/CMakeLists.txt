tercet_library(PkgConfig::sodium tercet::common::exchange tercet::common::spec)
