tercet_library(tercet::protocol::schedule)
