# What a scan sees

## The problem

A scan is many short transactions, so that payments go on beside it. A report that added up 4,000 balances while 16 clients made transfers got 8 wrong totals of 8, with no error. The manual said that a scan "sees what is written ahead of it", and nobody would read that as "totals are wrong".

## The options

None but the last was built, so the others have no figures.

| option | why not |
| --- | --- |
| Fail a scan if anything that it read has changed | Under any steady load every report fails. So does a purge that finds nothing to delete, since it cannot be told from a report. |
| Copy pages on write, in the host | One implementation for four languages, but new replicated state in snapshots, savepoints and backups, and a format rule. |
| Keep old values in a third tree of the store | It takes quota, fails in a full store, keeps what was deleted, and needs cleaning after a crash. |
| Give the old values to the host as the transaction's own writes | It needs almost no code, since the host already reads through such a list. But each read then costs 220 instructions for each old value, and the list ends at 1,000. |
| Keep old values in the SDK | Chosen. |

One program runs at a time, so every write passes through the SDK. While a scan is open, a write first leaves its key's old value in a map, of at most 8 MiB. With no scan open it costs one test. The same report then got 8 right totals of 8.

C uses the fourth option, since it has no map at hand. It keeps only keys that are ahead of the scan and under its prefix, which makes the limit of 1,000 bearable.

## A scan that writes

A scan does not say beforehand whether it will write. A purge that read an old "expired" and deleted a record that had just been renewed would lose data, which is worse than the wrong total. So a scan reads the present from its first write on. If the visit that first writes has read an old value, its transaction is dropped and the key is visited again. That costs at most one repeated visit in a scan, and the manual says so.

A scan that outgrows its 8 MiB does not fail at once, because it may yet turn out to be a purge. It fails at its end if it has written nothing.
