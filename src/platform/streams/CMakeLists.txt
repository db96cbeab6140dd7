tercet_library(tercet::platform::loop tercet::platform::tls)
