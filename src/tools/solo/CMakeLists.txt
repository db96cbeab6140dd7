tercet_library(tercet::gateway::front tercet::guest::replica)
