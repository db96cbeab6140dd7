add_library(files_kit STATIC EXCLUDE_FROM_ALL model.cpp trial.cpp)
target_include_directories(files_kit PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(files_kit PUBLIC tercet::guest::files)
