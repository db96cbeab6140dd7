tercet_library(
  tercet::guest::compiler
  tercet::host::core
  tercet::node::core
  tercet::platform::disk
  tercet::platform::sandbox
)
