tercet_library(base fmt::fmt tl::expected PkgConfig::xxhash OpenSSL::Crypto
  nlohmann_json::nlohmann_json)
