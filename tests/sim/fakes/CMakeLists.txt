tercet_library(fakes tercet::runtime)
target_include_directories(tercet_fakes PUBLIC ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(tercet_fakes PROPERTIES EXCLUDE_FROM_ALL ON)
