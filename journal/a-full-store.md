# A full store

Script: `purged-store-stays-full`

**The problem.** Deleting three records in four made room for a tenth as many, since a page was freed only when its last key went. And a store that filled under load left 179 cards charged and not booked, while the status said `serving`.

## Merging

A node that shrinks to under half a page joins a neighbour if both fit in seven eighths of one. Borrowing cells was left out: it frees no page, and can split the parent.
A commit stops merging once it has changed 2,048 pages, so merges do not take it over the limit of 4,096.
`KeyValues.ThatArePurgedOrShortenedMakeRoomForOthersElsewhere` purges in three orders, and demands three quarters of the room back.

The fill needs a count of free pages, which format 3 did not keep. Walking the whole list at once could hold a host's thread for 262,144 reads, again whenever the tenant zeroes the count. So each commit counts 1,024 more, and a store is not full until the count is known.

## The reserve

The host cannot see which request a commit is for. These were reasoned, and only the last was built:

| rule near the limit | why not |
| --- | --- |
| Refuse new requests | The request that purges is refused too. And one that already has its 202 must be delivered. |
| Only a commit just after a call's result may use the reserve | A guess: Go may take a request between the two. A guest that calls first and books afterwards would go on charging until the reserve was gone. |
| The same, by a credit for each result | A new request's "charging" record often fits in its page, so it too goes on charging. |
| **Refuse new calls, and hold requests until the open calls have ended** | Chosen. It has no state of its own, and works for deployed programs. |

On a real cluster, with 200 clients, a bank that takes 200 ms and a quota of 4 MiB, 8,000 orders used to leave 1,989 cards charged and not booked. Now 3,427 were charged, and all of those booked.

**The cost.** A guest whose only way to delete is after a POST stays stuck until its quota is raised. Work of two calls may have its second refused, though it can record that. A timer can still use the reserve up, and so can outcomes of over 4 MiB together.

The fill is in the operator's status alone. A tenant who polled it would see when the second host had run a commit. Its own view needs a voted output; for now its log has a line for each refused call.
