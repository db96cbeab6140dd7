tercet_library(tercet::controller::state)
