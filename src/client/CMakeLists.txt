tercet_library(client absl::strings tercet::api tercet::http)
