# A slow link never got a backup

Script: `slow-link-never-gets-a-backup`

Found by: a model that tested release 0.3.0.

**How it showed.** Over a link of 3 Mbit/s, every `tercet backup` of over 2 MiB failed with "no response in time".

**Cause.** Each piece of 2 MiB had the 5 s of any other read, and was then asked for again from its start.

**Fix.** A piece has the two minutes of a command. The wait still ends when another controller leads. The leader drops a download that nobody has asked for in 30 s, so a link now needs about 0.6 Mbit/s.

**Test.** `test_a_link_may_be_slow` in `test_backups.py`

**Cost.** If the only controller falls silent amid a download, the command fails after two minutes, where it took 10 s.
