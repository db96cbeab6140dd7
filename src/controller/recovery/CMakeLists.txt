tercet_library(tercet::controller::modules)
