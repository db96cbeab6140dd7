# Many origins slowed the gateway

Script: `many-origins-slow-the-gateway`

Found by: a model's outside check of what one tenant can do to others, at 6b688480.

**How it showed.** Four guests with 1,300 origins each made 10,000 refused calls a second. A neighbour's median reply took 590 ms.

**Cause.** Every origin was parsed for every call, and every idempotent origin twice. For an inherited call, the whole spec was copied too.

**Fix.** `AllowedOrigins` parses them once, into a table by host. Each call still compares the guest's lists with those of the table. A revision's number would be cheaper to compare, but an old etcd can give one out twice, and a stale table would allow a withdrawn origin.

**Tests.** `KnownOrigins.*` and `CallTarget.*`.

**Cost.** A table for each guest that has called in the last minutes.
