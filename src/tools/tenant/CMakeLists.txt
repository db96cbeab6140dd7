tercet_library(
  tercet::controller::main
  tercet::tools::command
  tercet::tools::scaffold
  tercet::tools::solo
 tomlplusplus::tomlplusplus)
