# Slow archivers let a guest serve all or nothing

Found by: a model that counted the bytes of `dense`, after that benchmark had failed on one disk.

**How it showed.** With archivers that could write 61% of a guest's log, the guest served everything for some seconds, and then nothing for up to 6 s. It served two thirds of what the archivers could have taken, and their lag passed 10 s.

**Cause.** The gateway admitted a byte for each that was confirmed, and a slow archiver confirmed seconds of log at once. That archiver also wrote its backlog twice, and went on renewing snapshots.

**Fix.** The gateway limits a rate, and keeps the backlog itself. The archiver writes a backlog once, and puts renewals off. [The journal](../the-archives-pace.md) has the figures and the cost.

**Tests.** `SlowArchive.ServesAnEvenShareThoughItConfirmsOnlyOnceASecond`, `Filing.ABacklogIsWrittenOnceThoughAnotherChangeMustFollowIt`, and the story `snapshots-put-off`. No test shows the limit on what an archiver is sent at a time.
