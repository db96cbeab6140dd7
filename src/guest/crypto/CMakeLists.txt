tercet_library(absl::strings OpenSSL::Crypto PkgConfig::sodium tercet::common::base)
