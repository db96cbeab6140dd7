tercet_library(
  PkgConfig::sodium
  tercet::controller::main
  tercet::tools::command
  tercet::tools::scaffold
  tercet::tools::solo
 tomlplusplus::tomlplusplus)
