tercet_library(PkgConfig::sodium tercet::cluster::records tercet::host::storage tercet::protocol::archive)
