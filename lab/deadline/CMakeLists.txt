tercet_library(tercet::lab::bench)
