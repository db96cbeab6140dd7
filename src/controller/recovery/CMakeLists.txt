tercet_library(tercet::controller::modules tercet::controller::past)
