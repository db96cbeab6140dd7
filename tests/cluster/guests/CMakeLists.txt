foreach(guest dialler mortal)
  tercet_guest(${guest} ${guest}.c)
  add_dependencies(tests ${guest}_wasm)
endforeach()
