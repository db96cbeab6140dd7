tercet_library(tercet::tools::lab::bench tercet::tools::lab::key)
