tercet_library(front tercet::gateway tercet::http)
