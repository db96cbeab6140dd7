tercet_library(tercet::cluster::membership tercet::controller::placement)
