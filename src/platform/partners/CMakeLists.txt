tercet_library(tercet::platform::http)
