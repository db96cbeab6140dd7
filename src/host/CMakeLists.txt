tercet_library(host tercet::protocol tercet::replica tercet::runtime tercet::storage)
