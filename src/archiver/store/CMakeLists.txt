tercet_library(PkgConfig::sodium tercet::host::storage tercet::protocol::archive)
