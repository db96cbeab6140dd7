tercet_library(absl::strings spdlog::spdlog tercet::common::runtime Threads::Threads)
