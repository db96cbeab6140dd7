tercet_library(fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::xxhash PkgConfig::zstd
               tl::expected)
