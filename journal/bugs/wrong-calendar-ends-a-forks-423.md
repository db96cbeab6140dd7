# A wrong calendar ended a fork's 423

Script: `wrong-calendar-ends-a-forks-423`

Found by: a model's outside check of the archive and restores.

**How it showed.** The gateway's calendar was stepped an hour ahead, and a repeat charged again.

**Cause.** The gateway compared the end of the doubt with its own calendar.

**Mend.** `ForkDoubt` counts it in the guest's measured time, as keys age. Requests that come before the gateway has the log are judged once it has. A fork's continuation takes over the measured time that is left.

**Test.** `cluster.fork_keys`, `cluster.fork_successors`

**Cost.** Time in which no host ran does not count, so the doubt can last longer.
