tercet_library(tercet::cluster::records tercet::protocol::archive)
