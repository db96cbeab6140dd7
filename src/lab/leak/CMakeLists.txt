tercet_library(leak tercet::bench)
