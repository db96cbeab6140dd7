# Calls had no User-Agent

Script: `calls-have-no-user-agent`

Found by: a model's outside check of cases from public bug reports.

**How it showed.** A common firewall rule gave calls and webhooks 403.

**Cause.** Nothing added one.

**Mend.** The gateway adds it, and `Accept`, where they are missing.

**Test.** `cluster.odd_partners`

**Cost.** 33 bytes a call.
