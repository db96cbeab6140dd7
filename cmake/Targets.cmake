# Adds every folder under `parent` that has a CMakeLists.txt, and looks inside those that have none.
function(tercet_add_folders parent)
  file(GLOB children CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
       ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*)
  foreach(child ${children})
    if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${child}/CMakeLists.txt)
      add_subdirectory(${child})
    elseif(IS_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${child} AND NOT child MATCHES "__pycache__")
      tercet_add_folders(${child})
    endif()
  endforeach()
endfunction()

# tercet_library(DEPENDENCY...) makes the current folder, src/A/B, the library tercet::A::B,
# and lab/A the library tercet::lab::A.
# Optimise all of it: the linker may pick any one file's copy of std::string for the whole program.
function(tercet_library)
  get_filename_component(root ../.. ABSOLUTE)
  file(RELATIVE_PATH folder ${root} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REPLACE / _ name ${folder})
  string(REPLACE / :: alias ${folder})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(tercet_${name} STATIC ${sources})
  add_library(tercet::${alias} ALIAS tercet_${name})
  set_target_properties(tercet_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(tercet_${name} PUBLIC ${root})
  target_link_libraries(tercet_${name} PUBLIC ${ARGN})
endfunction()

# tercet_embed(TARGET FOLDER PATTERN...) writes files.inc for that target. It has {"path", "text"},
# for each file below FOLDER that matches a pattern.
function(tercet_embed target folder)
  list(TRANSFORM ARGN PREPEND ${folder}/ OUTPUT_VARIABLE patterns)
  file(GLOB_RECURSE files RELATIVE ${folder} CONFIGURE_DEPENDS ${patterns})
  list(FILTER files EXCLUDE REGEX "(^|/)(node_modules|target)/")
  foreach(file ${files})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${folder}/${file})
    file(READ ${folder}/${file} contents)
    string(APPEND entries "{\"${file}\", R\"asset(${contents})asset\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT files.inc CONTENT "@entries@" @ONLY)
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
