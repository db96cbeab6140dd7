tercet_library(tercet::platform::streams)
