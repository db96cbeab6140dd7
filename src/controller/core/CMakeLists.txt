tercet_library(tercet::cluster::archive tercet::controller::policy)
