tercet_library(tercet::gateway::archive tercet::gateway::calls)
