tercet_library(etcd tercet::http nlohmann_json::nlohmann_json)
