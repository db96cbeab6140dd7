# Giving an old program timers lost a refund

Found by: a model's test of commit f16138a7, which gave an old program [the stored timers that its requests seemed to await](overlap-takes-the-timer-that-requests-await.md).

| script | how it showed | cause | before that commit |
| --- | --- | --- | --- |
| `old-program-eats-a-new-timer` | A refund got 200, and was never made. The old code took its timer, did not know the name, and committed. | A timer was known only by its time, which two shared. | It was made. |
| `timer-jobs-refuse-an-upgrade` | Two of two upgrades were refused, with calls of 3.5 s and a limit of 5 s. | The finishing program got timers that no request awaited, and they began new calls. | Both took over. |
| `overlap-strands-the-new-programs-batch` | The old program's order got 200, and the new one's five got 504. The next upgrade was refused. | Both programs awaited a timer that only the old one had set. | The five got 200, and the one 504. |
| `timers-of-one-moment-leave-orders-502` | A charged order got 502. | Giving one timer erased the record of all that had its time. | It got 502 too. |

**Mend.** The commit is undone, since a confirmed refund that is silently lost is worse than a 502. That mends the first three. The fourth is a case of the bug that is open again.

**The wrong guess** was that a host can tell who awaits a timer from who set it. Knowing timers by name should mend the first and the fourth, but not the third. It was not tried.

**Test.** `DrainingProgram.TakesNoTimerOfTheNewOneThatIsDueWithItsOwn`, for the first. The second and third have none of their own.

**Cost.** Requests that await a stored timer again fail in an overlap, and have any other upgrade refused.
