# Run at installation, on the folder `documents`. The pages link to source files and to the journal,
# which are not installed, so this turns each such link into words.
cmake_path(ABSOLUTE_PATH documents BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}")
file(GLOB_RECURSE pages "$ENV{DESTDIR}${documents}/*.md")
foreach(page IN LISTS pages)
  cmake_path(GET page PARENT_PATH folder)
  file(READ "${page}" text)
  # Without the link's bracket, which would keep CMake from splitting the list.
  string(REGEX MATCHALL "\\([A-Za-z0-9_./-]+[#)]" targets "${text}")
  list(TRANSFORM targets REPLACE "[(#)]" "")
  foreach(target IN LISTS targets)
    if(NOT EXISTS "${folder}/${target}")
      string(REPLACE "../" "" source "${target}")
      string(REGEX REPLACE "\\[([^][]+)\\]\\(${target}(#[^)]*)?\\)" "\\1 (`${source}` in the source)" text "${text}")
    endif()
  endforeach()
  file(WRITE "${page}" "${text}")
endforeach()
