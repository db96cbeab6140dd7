# Tokens live as long as their replies

A repeat needs the guest's former callers' tokens. [Two lists](bugs/known-tokens.md) kept them, of 16 and 64, with rules for guessing which token still had replies. A cookie defeated those, and the repeat got 422.

Each token is now a record in the key table. A reply's credentials are a sum, so a repeat subtracts its own headers, and looks up what is left. No stored reply changes.

A token that is in use must stay behind its newest reply.

| option | why not |
| --- | --- |
| Append it again after each reply | It doubles the records. |
| Count each token's replies | A record does not say whose it is. |
| **A use marks it, and a marked token goes to the back when its turn comes** | Chosen. It gets two turns, since a request is marked when it is taken, and recorded when it is answered. A request that stays open for a whole turn of the table can still outlive its token. |

The first version marked the record, but not the table's copy of its oldest record. A replica from a snapshot then kept the token for longer than the others. Reading found that, and 40 seeds of the simulator had not: `TokensAgeAlikeInAReplicaFromASnapshot` shows it.

The controller's list is a queue, which is emptied when the gateway reports that the log has it. We had refused to bound it by refusing tokens, because a leaked one must always be revocable. `--close` now does that, and needs no room.
The same state ends the forgery in [a rebuild from disks of format 2](bugs/two-stale-disks-outvoted-the-newest.md): the guest comes back closed.

Replies of format 2 need the token's text, which `--former` supplies. A request still brings that format's fingerprint of its token, since only a request knows how its header was spelled.

Nothing could be deleted yet but the list's use in format 4. Format 3 must replay, so its code is in the files named `format3_*`.
