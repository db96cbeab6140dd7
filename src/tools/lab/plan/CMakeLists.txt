tercet_library(tercet::controller::placement)
