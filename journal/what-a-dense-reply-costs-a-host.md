# What a dense reply costs a host

## The problem

In [`dense`](dense-traffic.md) a reply took about 90 µs of CPU at 0.3.0, and its three hosts took 46 of those. An estimate from the bare system calls, ciphers and
machine code is 21 µs for the whole reply. The aim was 1.5 times the replies for each CPU-second.

This is the hosts' profile at 20,000 replies a second, with full key tables, on four cores of a busy Intel machine.

| µs a reply, of three hosts | | |
| --- | --- | --- |
| The interpreter | 14.6 | 19,900 machine instructions a payment, in 947 handlers |
| The engine and the key table | 10.2 | 14,200 instructions, with its hashes and its decoding |
| Ciphers and hashes | 6.7 | About 1.5 is rereading the key table every four seconds |
| The protocol and its codec | 6.1 | |
| Copies, and `malloc` | 2.9, 2.4 | |
| The kernel: disk, sockets, sleeps, faults | 2.6, 2.5, 2.3, 1.0 | |

Outside the interpreter, no function of ours had over 0.9.

## How we measured

Two builds ran side by side on the same four cores, with `dense --scale 0.075`. Two copies of one build differ by 1% so. That cannot show a change of 0.3 µs, so we also
counted one replica's instructions with Callgrind, for batches of 40 payments with a token and ordinary headers.

## What was kept

| change | its own gain |
| --- | --- |
| The judge of keys takes the input that the inbox has decoded. The key table's reads and writes are inline, and so is the test for answers that are due. | 1,190 instructions a payment |
| The fingerprints of a caller's token and headers are kept from the last request. | 600 |
| A reply's headers are not checked again if they are those of the last reply. | 500 |
| A UUIDv7 is read sixteen characters at a time. A comment had said that the compiler did so. It did not. | 280 |
| One-byte numbers are decoded inline, and the encoder gathers short fields before it appends them. | About 500, and more in the protocol |
| The scrub fetches the next page while it hashes one. | 600 to 450 ns a page, by itself |
| **Those together** | **14,200 to 11,100 instructions. Hosts took 6% less: 39.6 to 37.3 µs, and 38.2 to 35.9.** A quarter of that was the longer journal, which was not kept |
| The log's block is built, encrypted and framed in one buffer, so a batch is copied twice on its way to the disk, and not four times. | Not measured apart. The two copies were 0.35 µs of the profile |
| A follower's outputs are in a vector, and not in a deque. | Likewise, 0.25 µs |
| The end of a fingerprinted text is padded in registers. | Likewise, 0.2 µs |
| **Those three together** | **Hosts took 2 to 3% less: 37.2 to 36.5 µs, 36.8 to 35.7 and 37.2 to 36.6** |

None of them changes a byte of any state, log or message.

## What was not kept

| option | what it gave | why not |
| --- | --- | --- |
| A savepoint's journal of 512 KiB, in place of 64 | Hosts took 39.3 and 39.0 µs against 39.8 and 39.6 | That is under 1% of a reply, for a format rule. A cluster of quiet guests took 304 and 319 MiB against 281 and 275. |
| The loop runs guests for 3 ms before it calls workers, and not for 1 ([the patch](patches/patient-loop.patch)) | With ten guests on a host, 8.6 sleeps a tick in place of 11.3. That is about 1% of a dense reply. | It takes 2 ms of the deadline's slack, and `dense` has none to spare. Its p99 was not measured on a quiet machine. |
| The same with 6 ms, and slices of 1 ms | No fewer sleeps | |
| A cheaper check of each load, and of the fuel at each jump | With both checks taken out altogether, a payment took 2 to 6% less | That is the ceiling, and it is 1% of a reply. |

**The wrong guess** was that instructions are time. The engine lost a fifth of its instructions, and a warm payment became 7% cheaper. The interpreter waits for
mispredicted branches and for values that pass through its slots, as [it did before](superinstructions.md). The rest waits for memory that has left the caches since the last tick.

## What prototypes on 0.3.0 gave, and was not built

Each is a ratio of replies per CPU-second on dense traffic, from one run on a quiet machine. Under 1.02 is noise.

| option | gain | why not |
| --- | --- | --- |
| LZ4 for each batch, once, for links, logs and the archive | 1.09 | A frame's length would tell how alike two clients' requests are. |
| Profile-guided and link-time optimisation | 1.05 | GCC 12 crashes on two files' counts, and with `-g1`. It also builds everything twice. |
| Key tables on huge pages | 1.04, but 0.97 on a busy machine | Memory, and stalls under a hypervisor. |
| The loop's thread syncs and then runs all guests | 1.035 | The sync and the guests no longer overlap, and a stalled disk is noticed after 8 ms. |
| A slice's replies travel and are voted on as one block | 1.015 | Audits and changes of seat would each need a second way. |
| mimalloc on hosts | 1.00 | |
| Hosts wake by the clock | 1.04 to 1.12 on `everyday`, and nothing on busy guests | A late frame would wait a whole tick, unless each link had a second bell. |
| One gateway in place of three, on `everyday` | 1.25 | An operator can do that today. The controller does not, since it keeps tenants apart, and one gateway for all of `everyday` had a p99 of 28 to 67 ms. |

Three more were only estimated. Fingerprints made once by the gateway would save about 1 µs, and give the gateway the seed of the keys. Serving the next request inside the guest's
host call would save under 1, and repeat the engine's conditions in a second place. A fixed dictionary for common headers would take a fifth off a request's 950 bytes,
and perhaps 3% off a reply, with no leak. That is the next thing to try.

## The result

[The manual](../docs/performance.md#what-a-reply-costs) has every run. **No aim was met, and the release is dearer than 0.3.0:** 0.92 on `busy`, 0.94 on `uneven` and 0.90 on `everyday`.

The gains above were measured on Intel, against the code just before them. On the quiet AMD machine the first group gave the hosts 2 to 6% over 0.3.0, in short runs of `dense`: 47.0 against 48.5 µs, 42.5 against 45.1, and 46.4 against 47.3.
In the whole release no gain of the hosts is left to see. What took it was not looked for. The archivers, controller and etcd rose by 4 to 8 µs a reply.

| µs a reply | 0.3.0 | this release | the aim | the roofline |
| --- | --- | --- | --- | --- |
| `dense` | 106 | failed | 71, or 53 as machine code | 21, as machine code |
| `busy` | 79 | 86 | 59 | 33 |
| `uneven` | 147 | 156 | 109 | 59 |
| `everyday` | 325 | 362 | 232 | 147 |

**`dense` failed in all six runs of 3b8ced41**, four of them on an undisturbed machine: requests were refused until the client gave up. 0.3.0 served it in both undisturbed runs, with 157 and 186 slips and a p99 of 67 and 284 ms.
With only the first group of changes, runs of 17 s with small key tables had passed at the same rate, with a p99 of 26 and 32 ms.

We looked once more, but the hypervisor then took about 13 of the 32 cores, so that run says little of the trigger. It showed an overload that did not drain. Within 7 s half a million requests were unanswered,
two thirds of one guest's tries were refused, and the cluster served 87,000 a second of 100,000. The archive lagged by 0.7 s. No node crashed and no replica diverged. We do not know which limit refused them.

**The mistake** was to run the whole scenario on the quiet machine only at the end. Every check before it was scaled down, or cut short.

The audit passed on `small`. In the simulator, `key-by-the-prices`, `key-on-any-rung` and `key-in-silent-steps` got the same bits on each of four seeds as before these changes. The other attacks, and those on real processes, were not run again.

## On another machine, with and without the disk

These are of an idle Intel machine with 32 cores, with three archivers, and the final code. They only steer.

| `dense` | build | replies per CPU-second | hosts, gateways, others, µs | p99, ms | written, MB/s |
| --- | --- | --- | --- | --- | --- |
| 50,000 a second in memory, two alternate runs | 0.3.0 | 22,125; 22,669 | 22.6, 17.3, 4.8 | 21.4; 21.4 | |
| | this | 24,907; 25,003 | 21.2, 13.0, 5.9 | 21.4; 21.4 | |
| The same on the disk, one run | this | 22,490 | 22.7, 14.2, 7.6 | 33.8 | 458 |
| 100,000 a second on the disk, one run | this | 14,273 | 31.3, 22.6, 16.2 | 281 | 949 |

So without a disk the release gives 1.12 times, and it serves the full load here, though with 502 slips. Three archivers that each write 2.3 times the clients' bytes are over half of those 949 MB/s. That makes the shared disk the likeliest trigger of the failure, and an archiver that writes once the first thing to build. It does not explain why the overload did not drain, which points at the new admission.
