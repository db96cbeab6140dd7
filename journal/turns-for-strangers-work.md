# Turns for strangers' work

Four scripts stalled a gateway by one mistake: a stranger chose the cost of some work, and that ran on the core loop or in a queue that all shared. They were two compressed answers, a chain of certificates and a list of held calls.

## The options

Only the last was built. The others were dropped on reading.

- **Make each job cheap.** Brotli's window can be capped, and so can a key's exponent. But empty blocks, and tables of Huffman codes, cost time with no output, and every library has more such cases. We kept the simple bounds: the length of a coded body, and of a chain.
- **The loop's lane for bulk work.** It serves in order of arrival, so a neighbour's gzipped approval would wait behind thousands of a merchant's answers.
- **A fair queue on the loop, which hands out one job at a time.** A tenant would get two handshakes for each turn of a busy loop, far fewer than two threads can compute.
- **A pool whose threads choose their next job**, which is `net::FairPool`.

## The rules of the pool

The tenant that has had least time goes next, and within it the origin that has had least. The second level is there because merchants are strangers to their own tenant: one must not hold up its bank.

A job cannot be interrupted, so fairness alone leaves a neighbour waiting for the end of one. So a tenant may have three of the four threads, and an origin two, which is what all handshakes had before.

Two faults of the first draft were found by reading it. It looked through all origins under the lock that the loop takes, and a tenant may have thousands. And a new account began at the time of the last one served, so a stream of new origins would have stayed ahead of an old one for ever.

## What remains

Two tenants together can fill the pool, and others then wait for one job to end. The pool's threads also compete for the machine's cores, at a niceness of 3.
