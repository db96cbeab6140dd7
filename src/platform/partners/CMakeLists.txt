tercet_library(PkgConfig::brotli PkgConfig::zlib tercet::platform::http)
