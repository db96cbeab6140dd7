# A code with no memory

## The problem

`dense --scale 0.5` wrote about 700 MB/s to one disk, which sustains just under 500. We read each thread's count of written bytes during a run at 100,000 requests a second, on a busy machine.

| writer | bytes for a request of 500 | needed by a promise | now |
| --- | --- | --- | --- |
| Three hosts' logs | 2,850 | yes | 2,850 |
| Hosts' snapshots | 650 | in part | 650 |
| Three archivers' entries | 2,850 | yes, but not at that length | 1,870 |
| Archivers' journals, while the disk keeps up | 200 to 400 | in part | 150 to 250 |
| Archivers' journals, once it is behind | up to 2,000 | no | [a backlog is written once](the-archives-pace.md#what-made-a-slow-disk-slower) |
| Archivers' snapshots | about 500, in bursts | only to shorten a replay | the same, and [less once it is behind](the-archives-pace.md#what-made-a-slow-disk-slower) |

An entry has 950 bytes: the body, about 330 of headers, the key again, and two hashes that name the caller. The guest must see nearly all of that, so little can be left out. And [compression leaks](an-archive-that-is-not-compressed.md), because a stranger's right guess at a secret takes less room than a wrong one.

## Options

Only the last two rows were built. The other shares are estimates.

| option | entry's share | why not |
| --- | --- | --- |
| Send the key and the token's hash only once | 0.93 | It changes what replicas decode, for little. |
| Refer to whole header lines of earlier requests | 0.7 | A short secret in a header could be guessed whole. |
| Compress, and pad to half the plain length if that fits | 0.5 | Whether it fits is still an answer to a guess. |
| Give each archiver half, with parity | 0.5 | Two that confirmed and two that are read share only one half. |
| One fixed word for each byte, as in HTTP/2 | 0.77 | Hexadecimal ids and JSON's punctuation gain little. |
| **A fixed word for each byte, chosen by the kind of the byte before** | 0.66 | Chosen. |
| That code for hosts' logs too | 0.66 | It cost 8 µs a reply and gave no better tail. [The patch](patches/coded-host-logs.patch) lacks the check of the format. |

No library has such a code with a table that we can fix. Zstandard chooses its tables by the input, which would let a stranger's bytes change the length of a secret's.

The 14 kinds are in `text_code.cpp`. The lengths are the best for generated requests of five sorts, of which the benchmark's had two sevenths of the weight.

| text | share of its length |
| --- | --- |
| The benchmark's requests | 0.66 |
| JSON with other names, ids and dates, with or without spaces | 0.67 to 0.68 |
| Forms, or requests with a long bearer token | 0.76 |
| English prose | 0.72 |
| Base64 | 0.91 |
| Noise | 1, since it is then left alone |

## What it reveals

A stranger's bytes do not change the room that a secret takes, except that of the one byte beside them, by its kind. Whoever sees lengths learns one sum over the kinds in a run of entries. That is nothing of a card number, and by our estimate two or three bits of a hexadecimal token. It can tell two words of equal length apart, if their letters are of different kinds and the rest of the run is known. The Huffman code of HTTP/2's headers reveals a finer sum on the client's link.

## What it gains and costs

These are all the runs of `dense --scale 0.5` on one calm machine with one disk, in the order 1, 2, 1, 2, 3. Each includes [the archive's pace](the-archives-pace.md). The last run's client accepted refusals. On another machine of that kind, which lost 6.5 and 8 cores to its hypervisor, both 0.4.0 and 0.3.0 failed. In its one earlier run 0.3.0 had a p99 of 293 ms.

| | written between bursts, MB/s | replies a second | p99, ms | most cores stolen in 5 s | µs a reply: hosts, gateways, others |
| --- | --- | --- | --- | --- | --- |
| 1. The code for archivers | 580 | 99,856; 100,027 | 343; 53 | 2.3; 0.2 | 48, 36, 15; 50, 31, 17 |
| 2. For hosts' logs too | 485 | 99,356; 99,777 | 343; 152 | 0.1; 0.0 | 58, 33, 20; 57, 32, 19 |
| 3. No code | 675 | 43,329 | 17,483 | 0.5 | 107, 186, 21 |

**The wrong guess** was that getting under 500 MB/s would bring the tail down. It did not. The p99 is the leak meter's wait, and many of the slips that earn it come when the archivers renew their snapshots. All twenty guests' renewals fall due together, after 27 s and again after about a minute. Archivers then write 330 to 670 MB/s, and free up to 820 MB/s of old log. Spreading those renewals is the next thing to try.

Coding takes 0.6 ns a byte, once, on the gateway. A gateway sends about 1,000 bytes less for a request, of 5,900. Decoding takes 5.4 ns a byte, so a replay takes 5 µs longer for each request.

Small clusters with and without all these changes ran side by side on five cores of a very busy machine, once each, with their files in memory. Replies per CPU-second went from 11,443 to 12,162 on `busy`, from 6,208 to 7,023 on `uneven`, and from 2,804 to 3,142 on `everyday`. The hosts, whose code was the same, differed by as much. So that shows no loss, and no gain either.
