tercet_library(solo tercet::front tercet::replica)
