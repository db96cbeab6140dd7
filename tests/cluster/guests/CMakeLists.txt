foreach(guest annalist biller capturer churner clerk dawdler dialler diarist fetcher go_between hoarder importer lingerer mirror mortal notifier payer payroll plodder racer renewer scribe till trader zoneless)
  tercet_guest(${guest} ${guest}.c)
  add_dependencies(tests ${guest}_wasm)
endforeach()
