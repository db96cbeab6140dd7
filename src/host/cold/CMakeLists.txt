tercet_library(tercet::host::storage)
