tercet_library(net tercet::runtime OpenSSL::SSL Threads::Threads absl::node_hash_map absl::strings spdlog::spdlog)
