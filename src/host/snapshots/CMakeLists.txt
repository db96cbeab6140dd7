tercet_library(tercet::guest::replica tercet::host::storage tercet::protocol::core)
