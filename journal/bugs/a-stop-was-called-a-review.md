# Clients were told of a review during a stop

Found by: a model's outside check.

**How it showed.** During `tercet stop --backup`, 503s said that the guest "awaits its tenant's review".

**Cause.** All three kinds of hold had one message.

**Mend.** A stop's two holds say "the guest is being stopped". `tercet status` shows them as "stopping".

**Test.** `test_clients_of_a_guest_that_is_held_for_its_stop_are_told_so`

**Cost.** None.
