# A rising format refuses a few requests that are being passed on

Script: `rising-format-refuses-passed-requests`

Found by: a tester of the operator's tools.

**How it showed.** Four guests with callers' tokens took 1,300 requests a second through a gateway that did not own them. When the last node of 9f02c04a was restarted, one or two requests got 503 with `Retry-After`, in four runs of six. None was lost or doubled.

**The cause.** A request that was passed on in format 2 does not name the token that was checked. If it is not sealed when its owner takes format 3, it is refused on purpose. Otherwise it could get [422, or a stranger's reply](old-guest-refuses-repeats-once-its-token-is-on.md).

**It is a cost of that mend, and stays.** It can happen only as the format rises, and a repeat succeeds. [rolling-upgrades.md](../../docs/rolling-upgrades.md) now says so.
