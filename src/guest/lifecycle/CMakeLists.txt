tercet_library(tercet::guest::work)
