# A result with nothing to book opens the store's reserve

Script: `fraud-check-opens-the-stores-reserve`

Found by: a model's check of a record of requests against the promises.

**How it showed.** After 300 payments that each began with a fraud check, a timer's job took the whole reserve. Twenty charges went unbooked.

**Cause.** The mend for handlers that sleep let one commit use the reserve for each unbooked result. Each new result renewed all those claims, so they added up without bound.

**Mend.** A claim lapses by its own time, within 11 s, or once its handler makes another call. A stored timer's commit never uses one. Other work can still use the claims of the last seconds' declines, and results then wait for room. A floor under such commits was rejected: it would fail a sleeper's booking, which cannot wait.

**Test.** `LastRoom.IsNotOpen*`

**Cost.** None known.
