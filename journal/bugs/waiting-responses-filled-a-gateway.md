# Responses that waited for room filled a gateway

K148. Found by: `cluster.greedy_tenants.Fetching`, which once saw 222 MiB against its limit of 200.

**How it showed.** The gateway grew by 30 MiB a second while it sealed 2. Runs ended between 114 and 174 MiB, the higher the longer they took.

**Cause.** The guest had 2,048 calls open, and not the 256 that the test's comment named. A response may have 16 KiB before it waits for room, but that was checked after a read of up to 64 KiB. `ss` showed 64 KiB read of nearly each. We first suspected mimalloc's huge pages, but the C library's allocator grew likewise.

**Mend.** A connection reads 17 KiB at a time until its response has room. The limit is unchanged.

**Test.** `Fetching.little_is_read_of_the_responses_that_wait`

**Cost.** A response of 17 to 64 KiB takes a second read, and always needs a place in the room.
