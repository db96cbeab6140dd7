tercet_library(tercet::protocol::core)
