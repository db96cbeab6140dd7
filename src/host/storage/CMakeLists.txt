tercet_library(tercet::guest::cold)
