# An old etcd shut out its witnesses

Script: `old-etcd-shuts-out-its-witnesses`, `kept-guests-name-is-free`. Found by: a tester of the operator's tools.

**How it showed.** A guest had moved to three hosts that joined after a copy of etcd was made. Under that copy they exited, and two stale former seats served a count of 1, where 21 payments had been confirmed.
And while a guest that was newer than the copy was kept, another tenant could deploy under its name, and was sent its callers.

**Cause.** Only hosts' reports of kept replicas show that etcd is old. A host whose disk id etcd lacked exited before it could report. Nothing looked at the names of what was kept.

**Mend.** If etcd lists guests and lacks the id, the host serves nothing, and reports what it keeps. A leader that finds its own seal in the report vouches for the host, which then writes its id.
A host with nothing on its disk needs no such word. One that is not vouched for in 10 s exits as before.
The leader holds the name and the host name of each kept guest for its tenant, by [the settings that it believes](a-name-taken-in-a-rebuild.md).

If those hosts are switched off, [the controllers' own memory](former-seats-served-an-old-ledger.md) shows it.

**Tests.** `test_hosts_that_joined_since_the_copy_*` and `test_no_other_tenant_takes_the_name_*` in `test_old_etcd.py`.

**Cost.** A host with replicas that is pointed at another cluster's etcd exits after 10 s, and not at once.
