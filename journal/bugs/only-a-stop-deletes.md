# Two commands deleted what nobody had given up

Scripts: `forget-deletes-the-last-copies`, `stop-deletes-without-asking`

**Forgetting.** `tercet forget` took a host's seats out of the set that has replica configs, and whatever left that set got a tombstone. Three hosts came back within the sweep's minute, and erased a protected guest.
Now a forgotten seat only loses its replica config, so its host keeps the replica, and serves it again if the seat is given back. The tombstone is written when the seat leaves the assignment.

A refusal alone would not do: with `--force`, a dark zone that returns must still have its data. The refusal is there as well, because a recovery takes a forgotten seat for an empty disk.

**Stopping.** With no terminal, `tercet stop` asked nothing, so that scripts would not hang. It now refuses without `--yes`. No other command looked for a terminal: `discard` and `recover` already need `--force`.

**The tests.** `cluster.destructive_commands`.
