tercet_library(
  absl::strings
  prometheus-cpp::core
  spdlog::spdlog
  tercet::cluster::api
  tercet::cluster::membership
  tercet::platform::etcd
  tercet::platform::trace
)
set_source_files_properties(node.cpp PROPERTIES
  COMPILE_DEFINITIONS TERCET_VERSION="${PROJECT_VERSION}")
