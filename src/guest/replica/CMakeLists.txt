tercet_library(tercet::guest::lifecycle)
