# A fork never started after two leaders had failed

Found by: the simulator's `rival-commands`, seed 41235943, at commit fbfef247.

**How it showed.** A guest was stopped, and the leader paused. The next leader listed a fork from a file, and died 0.4 ms later. The first then woke, before any host had heard of the fork. All three replicas waited for a module or origin for good, and fetched no byte. A `restore --replace` said that no archiver had a guest of that name: it looks only for the listed guest's succession, and the fork was never archived.

**Cause.** Not proved, since the trace shows no orders about modules. By reading: the woken leader answers the hosts' old reports that the stopped guest's module is unused, and they drop the copies that the fork needs.

**Mend.** Open, and none was tried. `tercet stop` the fork, and restore the file again.

**Test.** None. The seed passes since later commits shifted its timing.

**Later.** [That route is closed](../one-verdict-for-every-way-back.md#what-the-smaller-bugs-turned-out-to-be), and has a unit test.
