tercet_library(tercet::protocol::admission)
