tercet_library(load tercet::client tercet::http)
