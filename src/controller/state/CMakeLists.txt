tercet_library(tercet::cluster::archive tercet::cluster::membership tercet::controller::policy)
