tercet_library(tercet::gateway::core)
