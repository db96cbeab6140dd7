tercet_library(fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::xxhash PkgConfig::zstd
               tl::expected)
# Tests link their own copy of this object ahead of the library.
set_source_files_properties(format.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
