# Known weaknesses that stand

K65 to K80 of the list of known issues were read for one question: under the defaults, can one tenant, client or host read or stop another's guest? The verdicts are from reading. No mend was tried for those that stand.

| | can it? | verdict |
| --- | --- | --- |
| K65 two of a victim's hosts | It passes bits to a guest in league with it. | Stands. To forbid it, placement would have to refuse guests, and replacements, in any small cluster. |
| K66, K67 other channels of timing | Likewise. | Stand. Each needs its own grid of times, or a machine of its own. |
| K68 unsigned repeats | Yes. | Mended for keys that can be guessed: `unsigned-repeat-gets-a-signers-reply`. A random key stays a secret. Only the guest can tell a fresh signature from a false one, so to demand one would stop nobody, and to demand the first would refuse every SDK that signs each try. |
| K69 a full room for keys | Yes, if the guest has no callers' token. | [Mended in part](bugs/one-client-filled-the-room-for-keys.md). |
| K70 credentials come back | Yes. | [Mended](what-is-withdrawn-stays-withdrawn.md). |
| K71 etcd takes a revoked key | Only a node that was trusted with everything. | Open. etcd needs a list of revoked certificates on its own machines, which no command reaches. `tercet rotate authority` ends it. |
| K72 a former host foresees random numbers | Yes. | [Mended](bugs/a-former-host-foresaw-random-bytes.md). |
| K73 one process for many tenants | Only with a bug in the parser or interpreter. None is known. | Stands. A process for each tenant is a new host. |
| K74 a broken host floods others | Yes. | [Mended](bugs/a-broken-host-exhausted-other-nodes.md), for memory. |
| K75 one origin, and names after a day | Only a guest that browsers call without a host name, or one that was stopped. | Stands. To hold names for good would let one tenant keep a thousand from all others. |
| K76 a named origin's DNS | Only if the operator named it. | Stands. Naming is how a private partner is reached. |
| K77, K78 plain backups, and old files | No: it takes the file or the disk. | Stand. |
| K79 one operators' token | No. | Stands. |
| K80 a storm of connections | Yes, it delays all guests. | [Mended in part](bugs/a-storm-of-connections-shut-others-out.md). |
