tercet_library(tercet::lab::bench tercet::lab::key)
