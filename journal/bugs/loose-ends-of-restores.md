# Loose ends of restores and calls

Each figure is of one run on four shared cores, unless it says otherwise.

**A continuation with 32,000 open calls** took 19 s to hear their results, and refused requests meanwhile. It now has them within 5 s.
The first guess was the rounds of questions to former gateways, which cannot know a new guest. Leaving those out gained nothing by itself. The time went on `CallTimer`s, each of which put itself off a hundred times for the loop to read, and so kept it from reading.
That also shuffled the results, and closing a call in the middle of the replica's deque is linear. Pauses now use plain timers. Importing the calls was quadratic too, at 6% of all CPU. A change of gateway still asks about each call by itself.

**Timers that fired early after a restore**, 6 of 4,200, once. It was not seen again, but reading found a way. A new guest's clock begins at most 2 s after its birth, and its calendar is corrected only when over 1 s wrong.
So a start of 2 to 3 s left the calendar up to 1 s behind for good, and the next restore put it right with a jump. The rest of such a start is now added to the calendar.

**Backups held the environment in the clear.** Encrypting it under the cluster's key, as secrets are, would hide nothing, since the program's memory has it too. It would also keep a lost cluster's backups from being restored. So the command encrypts the whole file, under a password. That cannot be a default, since no key is sure to outlive the site.

**TLS resumption was not built.** A partner on Node, with client certificates, took 6.5, 7.6 and 7.4 ms of CPU for a new connection, and 5.3, 5.5 and 5.1 for a resumed one. So 10,000 would still take it most of a minute. Only HTTP/2 avoids them.

**`slow-call-spoils-an-upgrade` still needs `--overlap`.** None of these was built:

| default | why not |
| --- | --- |
| Overlap, but hold the new program's calls | A lock that the old one holds across a call also guards the store. |
| The old program serves on, and a request that would call is undone and kept for the new one | It is safe, and the best of these. But it reorders requests, and helps no payment that calls. |
| Change variables with no restart if the program has yet to read any | It would pass the script, whose guest reads them late, and help hardly any real service. |

The script's guest also has served and stored nothing. Any default that restarts it undoes the mend of `new-limit-empties-a-guests-memory`.
