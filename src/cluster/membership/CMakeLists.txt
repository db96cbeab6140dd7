tercet_library(absl::strings tercet::cluster::records tercet::protocol::archive)
