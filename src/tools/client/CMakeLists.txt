tercet_library(absl::strings tercet::cluster::api tercet::platform::http)
