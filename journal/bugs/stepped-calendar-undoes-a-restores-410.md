# A calendar that stepped back undid a restore's 410

Script: `stepped-calendar-undoes-a-restores-410`

Found by: the audit of commit 9f02c04a.

**How it showed.** A restored guest refused the repeat of a UUIDv7 that the original had taken after the backup. The machines' calendar was then stepped back a minute, and the guest carried it out.

**The cause.** The time of the restore was worked out from the present calendar, and so moved with it.

**The mend.** From format 3 on, a restored guest also remembers that time by the first calendar that is voted. Keys from one `--key-lifetime` before it stay shut out, for two lifetimes of measured time. By then they are too old anyway, unless the step was over a lifetime.
Both limits are for a calendar that was far ahead at the restore, and is put right: fresh keys must not be refused for a year.

**The test.** `Backups.GoOnRefusingItWhenTheCalendarStepsBack`.

**The cost.** If a calendar that was ahead by less than a lifetime is put right after a restore, fresh UUIDv7s get 410 until true time has reached what it said then.
