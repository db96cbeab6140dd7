tercet_library(tercet::common::runtime tercet::protocol::sequencer)
