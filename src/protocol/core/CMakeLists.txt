tercet_library(tercet::common::model PkgConfig::sodium)
