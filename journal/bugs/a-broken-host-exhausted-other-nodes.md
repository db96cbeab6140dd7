# A broken host could exhaust other nodes' memory

K74

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** By reading. A host could open any number of links, and leave a message of 64 MiB unfinished on each, or its answers unread. One such message could also decode to gigabytes.

**Cause.** Each link was bounded, but not a peer. The decoder bounded the count of a list's items, and not their memory.

**Mend.** `LinkRegister` holds each host to 256 links that it has dialled, and to 256 MiB in all its links. The link that goes over is closed. A message that a host may have sent is refused if its items would take more than 64 MiB and eight times its size. Stored data has no such bound. A host can still cost others CPU, claim saves and draw guests.

**Test.** `LinkRegisterTest.AHost*`, `RejectsItemsThatWouldTakeFarMoreMemoryThanTheirBytes`

**Cost.** One message can still take about a gigabyte for a moment. A host that restores over 256 guests from one archiver at once has some of its links refused.
