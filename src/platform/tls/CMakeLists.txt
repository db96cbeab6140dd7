tercet_library(absl::strings OpenSSL::SSL spdlog::spdlog tercet::common::runtime)
