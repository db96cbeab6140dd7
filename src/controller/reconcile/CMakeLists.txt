tercet_library(tercet::controller::past)
