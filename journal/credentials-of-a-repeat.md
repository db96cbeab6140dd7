# Whose key is it?

**The problem.** A repeat is answered from the key table, so the guest's own authentication never sees it. A second caller who sent
the same key and body with another `Authorization`, or with none, got the first caller's reply. A test with two tokens showed it at once.

**What to do with the second caller.** We weighed three answers, and built only the last.

| answer | why not |
| --- | --- |
| Give each caller its own space of keys | A client that refreshes its token between two attempts becomes another caller, and is charged twice. |
| Ask the guest to authenticate the repeat | Existing guests have no such event, and would take it for a new request. |
| Refuse it | The client with a new token does not get its reply. That costs a look-up, and no money. |

The status is 422, which the interface already gives to a key that comes with another request. Its text differs, because the advice of the
other 422, to use a new key, would charge the client with the new token twice. Credentials are compared before the body, so a stranger cannot
use the two texts to test guesses of a body.

**Which headers count.** Comparing all of them would refuse honest retries, which carry new trace ids, dates and signatures. A fixed list of
names would miss most APIs' own key headers, and each miss gives a reply away. So a name counts by its ending (`Key`, `Token`, `Secret` and ten more), which
errs towards refusing. A deployment can add names and take names out. These are two options and not one list that replaces the usual one, since a tenant who
named `X-Merchant` would not expect to lose `Authorization` by it.

The comparison is made in the replica, on the headers that the guest would see. That one place serves an unanswered first request, `respond-async` and
`tercet run`. It keeps a keyed hash of 8 bytes for each key, and never the credentials.
