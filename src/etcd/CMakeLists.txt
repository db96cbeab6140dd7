tercet_library(etcd tercet::http)
