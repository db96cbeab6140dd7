# An unused key was perhaps carried out

Script: `unused-key-is-perhaps-carried-out` (K36)

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A UUIDv7 that was 70 s old got 410 at its first use, with 3,000 of five million places taken.

**Cause.** The history was one queue, from whose front only UUIDv7s may go early. So behind any ordinary key, a UUIDv7 left only its stamp.

**Mend.** In format 5 UUIDv7s have a second `KeyHistory`, which shares the first one's memory and limit, and gives way to it. An export keeps the two apart, so a continuation refuses just the keys that its original would.

**Test.** `KeysByKind.*`, `cluster.kinds_of_keys`

**Cost.** Once both histories hold over 16,000 keys, each has an index of the full size. By default that is 42 MB more for each replica, which placement does not count: counting it would put running tenants over their quotas.
