tercet_library(tercet::gateway::core tercet::platform::partners)
