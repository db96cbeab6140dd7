tercet_library(tercet::guest::replica tercet::host::cold tercet::protocol::core)
