# A tenant's JSON stalled the leader

Script: `tenants-json-stalls-the-leader`. Found by: the audit of commit 9f02c04a.

**How it showed.** A tenant with no guest sent 64 MiB of JSON to `PUT /v1/guests/x/caller-token`, again and again. Another tenant's failover then took 8 to 18 s.

**Cause.** The controller's admin port takes 96 MiB for the sake of modules, and took that on every route, before it looked at the token. That route parsed it on the loop that notices failures.
A deployment is parsed on another thread, but a refusal repeated any field whole, and was printed on the loop.

**Mend.** Each step has its bound, in `node/core/router.cpp`, for all routes at once.

| step | bound |
| --- | --- |
| reading | 128 KiB, judged from the head. More only with the operator's token, or a tenant's on one of the four routes for uploads, at 64 MiB/s for each tenant |
| parsing on the loop | 8 KiB for a tenant, and 256 KiB for the operator |
| a deployment's fields, other than its module | 128 KiB together |
| a refusal's text | 4 KiB |

The script's victim now pauses for 45 ms, and the controller takes 24 MiB.

**Tests.** `Asking` in `tests/cluster/test_greedy_tenants.py`.

**Cost.** A tenant's upload waits a second for each 64 MiB, so its largest restore takes at least 11 s to send. A callers' token that a tenant sets must be under 8 KiB.
