tercet_library(fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::xxhash PkgConfig::zstd
               ipsec_mb tl::expected)
target_link_libraries(tercet_common_base PRIVATE simdjson::simdjson)
# The macros of intel-ipsec-mb.h rename OpenSSL's functions.
set_source_files_properties(aes_gcm.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# Tests link their own copy of this object ahead of the library.
set_source_files_properties(format.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
