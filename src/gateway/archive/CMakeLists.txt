tercet_library(tercet::gateway::requests tercet::protocol::archive tercet::protocol::follower)
