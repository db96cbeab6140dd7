# What no gateway can know

Each of these stands because two runs that need different answers look alike. The arguments are reasoned, and no mend was built.

| | the two runs | what a mend would take |
| --- | --- | --- |
| K26, an open POST ends as unknown | The gateway dies just before it writes the call, or just after the bank has read it. No record can be made at the same instant as that write. At a declared origin, a repeat's refusal likewise fits a first try that was refused, and one that is still under way. | The partner's word, as by a query for the key. |
| K36, a fresh UUIDv7 gets 410 after a wrong calendar | The key is new, or it was used while the calendar ran ahead, and has been forgotten. | Room for every key, for ever: see [three clocks](three-clocks.md). |
| K37, a refreshed token gets 422 | The repeat comes from the same client, or from a stranger. Only the guest understands its tokens. | A call by which the guest names the caller. |
| K39, two of four seats are wrong alike | The first two copies agree and are right, or agree and are wrong. | A third copy, which one slow host could then delay while another is down. |
| K49, a silent host and a restarted one | The silent host is broken and the restarted disk is whole. Or it is only cut off, and has an acknowledged input that an old disk has lost. | Telling the controllers of each input before its acknowledgement. |

K14, a 202 that precedes a key's refusal, [can be mended](bugs/a-202-hid-a-refused-key.md) only by waiting for the guest to reach the request. A 202 exists to spare clients that wait, as in a pause. `cluster.open_gateway` shows K14 and K49, `cluster.open_calls_and_keys` K26, and `OutputVote.OpenBug*` K39.
