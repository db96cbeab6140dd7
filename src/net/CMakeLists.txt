tercet_library(net tercet::runtime OpenSSL::SSL Threads::Threads absl::strings spdlog::spdlog)
