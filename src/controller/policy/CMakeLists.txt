tercet_library(tercet::cluster::records tercet::controller::placement)
