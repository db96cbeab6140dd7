tercet_library(tercet::gateway::relay tercet::gateway::threads tercet::node::core)
