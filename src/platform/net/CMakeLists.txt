tercet_library(
  absl::node_hash_map
  absl::strings
  OpenSSL::SSL
  spdlog::spdlog
  tercet::common::runtime
  Threads::Threads
)
