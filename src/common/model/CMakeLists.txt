tercet_library(PkgConfig::sodium tercet::common::base)
