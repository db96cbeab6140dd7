tercet_library(tercet::common::runtime tercet::protocol::archive tercet::protocol::follower
               tercet::protocol::sequencer)
