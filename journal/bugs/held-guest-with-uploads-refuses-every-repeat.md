# A held guest that kept uploads refused every repeat

Script: `held-guest-with-uploads-refuses-every-repeat`

Found by: a tester.

**How it showed.** A guest halted with over 16 MiB of saved requests. From then on every request got 503, even the repeat of one that had its reply, or was kept.

**The cause.** Kept requests count as a backlog, which bounds them. But a held guest never works that off.

**The mend.** Once a halt has been released, the gateway lets requests past that backlog. Each is dismissed with its own batch, so what is kept does not grow. The backlog still counts for a guest that has been revived,
or a tenant could fill its hosts by reviving a guest again and again. `tercet run` does the same.

**The test.** `HaltsInTheThirdFormat.RepeatsAreAnsweredThoughWhatIsKeptMakesABacklog`.

**The cost.** Such a guest's hosts log its requests, as any other held guest's do.
