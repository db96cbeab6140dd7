tercet_library(
  tercet::host::core
  tercet::node::core
  tercet::platform::disk
  tercet::platform::sandbox
)
