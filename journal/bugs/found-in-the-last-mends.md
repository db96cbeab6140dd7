# Open bugs that checks of the last mends found

Found by: a model's checks of the mends. Each has a script of that name, and is a [known issue](../../README.md#known-issues). The causes and mends are the finder's, from reading. None has a test of the project's own.

| script | how it showed | cause | a possible mend |
| --- | --- | --- | --- |
| `overlap-takes-the-timer-that-requests-await` | Five cards were charged, and their requests got 502. | Only the new program gets stored timers. | Give them to an old one that has open requests. |
| `overlap-takes-the-old-programs-certificate` | None of five payments was captured. | The gateway has only the new certificates. | Do not overlap if one goes. |
| `overlap-takes-the-old-programs-origin` | None of five payments was captured. | Old calls are judged by the new origins. | Do not overlap if one goes. |
| `overlap-gets-round-a-mutex-in-a-get` | An order was charged twice. | The SDK heeds a mutex only in a writing call. | Heed it in any. |
| `upgrade-drops-a-timer-that-a-request-reset` | Five orders were dropped. | Resetting an armed timer is not noted. | Note it. |
| `fetched-receipts-overrun-the-reserve` | Of 80 orders with receipts of 200 kB, 23 were charged and not booked. | A GET's result never waits for room, and its charge enters the mean as zero. | Have it wait, and count the charge when it ends. |
| `full-memory-restart-ignores-a-get` | Five charges went unbooked. | The restart does not count a job's GET as work. | Count it. |
| `work-query-crashes-a-full-go-guest` | None of 100 payments was captured. | Go allocates to list its goroutines. | Answer without allocating. |
| `full-guest-with-a-cache-timer-never-restarts` | All later requests failed. | The restart awaits any `AfterFunc`. | Bound that wait. |
| `stop-deletes-a-set-aside-ledger` | 3,000 confirmed payments were lost. | Stopping a fresh successor discards the original, with no question to the archivers. | Undo first, or refuse. |
| `undone-replace-shares-three-hosts` | Two tenants' guests had the same hosts. | Placement forgets an original that is set aside. | Keep its footprint. |
| `undo-brings-back-a-ledger-without-hosts` | The original came back with one seat. | A drain does not see it, and the undo does not ask. | Have both do so. |
| `failback-hides-a-guest-from-site-restore` | `restore --site` restored nothing, and succeeded. | The mark that a guest was taken over is for good. | Give it a generation. |
| `long-work-notices-stall-a-move` | A move paused clients for 0.55 s. | A notice of long work counts as work in flight. | Do not count it. |
| `charged-guest-lets-a-dear-burst-in` | 40 s of work was admitted. | `DearQueue`'s limit lapses between two notices if the rung rises. | End it by virtual time. |
| `quiet-guest-stays-on-the-ladder` | Replies took 84 to 146 ms for minutes after a trouble. | A trouble is lasting only if a slip follows the hold within 512 ms, when a quiet guest has no step. | Go by the first step since the hold. |
