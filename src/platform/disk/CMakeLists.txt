tercet_library(tercet::platform::faults)
