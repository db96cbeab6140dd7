tercet_library(tercet::guest::keys tercet::guest::process)
