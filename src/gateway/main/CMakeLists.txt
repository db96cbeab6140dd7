tercet_library(tercet::gateway::threads tercet::node::core)
