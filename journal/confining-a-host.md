# Confining a host

## The problem

Only the systemd units kept an intruder on a host from the rest of its machine. A host that was started in any other way had all its user's rights.

## Choices

| question | chosen | the other way |
| --- | --- | --- |
| What a forbidden call does | It fails with `ENOSYS`. glibc then falls back from `clone3`, whose flags a filter cannot read, to `clone`. | Killing the process would tell of an attack. But one update of a library could then kill every host at once. |
| `execve` | Allowed. Landlock limits it to the host's own program, and the filter outlives it. | A host executes itself again when etcd has gone back in time. Without systemd, nobody else would restart it. |
| `/etc` | Readable as a whole. | A rule sticks to a file and not to its name, so one for `resolv.conf` would be lost when that is replaced. |
| One process for each replica | Not built. | It would keep tenants from each other too. But a host's cost is [its wake-ups](a-hosts-turn.md), and there would be ten times as many. |

## What we got wrong

- We took Landlock to keep a process out of the others' `/proc/PID/environ`. The test showed that root still reads it, by its capabilities. So a host drops those too.
- The first list lacked `pipe2`, and no host started. We then ran the tests of backups, of an old etcd and of injected faults under `strace`, and looked at every call that had been refused. There were only `clone3` and `/etc/localtime`.
- Tests that fake a machine's calendar preload a library, which reads a file. Under Landlock it would have read nothing, and the test would have passed with no fault. Hence the exception for preloaded libraries.
