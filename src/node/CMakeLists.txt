find_package(prometheus-cpp REQUIRED)

tercet_library(node
  absl::strings
  prometheus-cpp::core
  spdlog::spdlog
  tercet::api
  tercet::assets
  tercet::cluster
  tercet::controller
  tercet::etcd
  tercet::front
  tercet::gateway
  tercet::host
  tercet::record
  tercet::replica
)
