# The last room in a store

**The problem.** [The reserve](room-for-each-booking.md) is an estimate, and nothing stood behind it. Outside checks left 22 of 80 charges unbooked, and found three ways in which a full store stopped the work that would have emptied it.

The options below were reasoned. Only those in bold were built.

| a booking that outgrows the reserve | |
| --- | --- |
| An overdraft | Placement and mounting rely on the quota, and an overdraft ends too. |
| A commit that blocks until there is room | The request that would purge could never run. |
| Every result waits while the store is full | Small bookings that fit would wait for an operator. |
| **A result waits while the room is less than it may need** | The need is capped at the margin, so the status shows a full store whenever one waits for long. It is also capped at the reserve, or [a result waits for room that nobody kept](bugs/result-waits-for-room-it-does-not-need.md). |

A handler may sleep before it books, and then all 60 results would be let in on the same room. So large results that no commit has followed count against it, for up to 10 s, and only while the program has a wake-up within that time. That needs no timer of the engine's, and a program that gathers all its results first cannot hang by it.

A handler may also await a GET before it books. That call then takes over the result's reservation, and the result's room counts as taken until the call ends. Its own result [waits for room too](bugs/fetched-receipts-overrun-the-reserve.md), but never for another call's, so none can wait on another for ever. A result is handed on four times at most, or a long poll would keep the reserve for good.

| an entry of the agenda that cannot be put off | |
| --- | --- |
| Keep pages for moves | The index's leaves may all split, so no small number is enough. A store that is full already would stay stuck. |
| A cursor in the process | A crash's replay, an upgrade and a backup would each have to carry it. |
| **A mark in the store's first page** | It is undone, copied and restored with the entries that it speaks of. |

Those before the mark come again together. The least of their own delays would have let each new failure bring them all back after a second, so the pause goes by how long the first has been stuck.

| a call from a full store | |
| --- | --- |
| **The call says that its booking takes no room** | It is a header, so no SDK changes. Programs that lack it stay stuck. |
| One at a time, until a booking takes a page | A handler that sleeps is never seen to book, and would go on charging. |
| **One at a time, and none to an origin that has taken one, until a booking adds nothing** | Built, and undone. |

The guess was that a program which only charges would be refused as before. But one that books in two commits [charged without end](bugs/full-store-charges-without-end.md). The host cannot tell a charge from a call that frees room, so only one that says so leaves.

Keeping half the margin from all ordinary commits, for one call at a time, was also reasoned. It takes that room from every guest, and a booking's second commit would be refused while its first let the next charge leave.

**What is left.** A booking may still fail if it is far larger than its result and than every earlier one, or larger than the reserve, or if its handler waits for further charges, or sleeps while other work fills the store. Calls that leave after a first result, and before there is a store, are not tracked. A full store must delete keys or get a larger quota before it can make any other call.
