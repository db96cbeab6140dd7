tercet_library(load tercet::http)
