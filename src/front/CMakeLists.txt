tercet_library(front tercet::http)
