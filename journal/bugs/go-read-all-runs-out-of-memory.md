# Go's `io.ReadAll` runs out of memory on the largest body

K48.

Found by: a model's test of large bodies.

**How it showed.** One request of 16 MiB crashed a guest of 128 MiB.

**Cause.** `ReadAll` grows one buffer by quarters, and no earlier buffer's place can hold the next. A limit for the collector helps only by luck.

**Mend.** The overlay reads into pieces, and joins them once. A build without it is not mended. Having the host set `GOMEMLIMIT` for such servers was tried: one still ran out, with 71 MB in use.

**Test.** `test_it_reads_the_largest_body_whole_in_its_usual_memory`

**Cost.** None known.
