tercet_library(tercet::archiver::store tercet::cluster::membership tercet::host::core)
