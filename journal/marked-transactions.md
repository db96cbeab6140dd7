# Marked transactions

Go switches goroutines in the midst of a transaction, and the host could not see where one was open. Deposits of 2001 left a balance of 1001. The options below were reasoned, and only the last was built.

| option | verdict |
| --- | --- |
| Infer a transaction from the reads since the last commit | One that only reads ends with no call, so a later booking would fail wrongly. |
| Change no turn while one is open | A transaction that waits for a partner would hold the upgrade, and all requests. |
| Refuse every write to a socket meanwhile | A collection lets other goroutines run, and a report may write its body as it reads. |
| The SDK marks its start, first write and end | Chosen. Others' replies wait, a reply from inside gets 502, and an overtaken commit fails. |

An older Go module marks nothing, so the host can protect it only by not overlapping it.
