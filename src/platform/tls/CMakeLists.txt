tercet_library(absl::strings ipsec_mb OpenSSL::SSL spdlog::spdlog tercet::common::runtime)
# The macros of intel-ipsec-mb.h rename OpenSSL's functions.
set_source_files_properties(aes_gcm.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
