tercet_library(tercet::gateway::calls tercet::gateway::load)
