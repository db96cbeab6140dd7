tercet_library(tercet::gateway::front tercet::node::core)
