tercet_library(gateway tercet::protocol tercet::runtime)
