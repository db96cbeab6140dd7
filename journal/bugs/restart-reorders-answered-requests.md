# A restart reordered answered requests

Script: `restart-reorders-answered-requests`

Found by: a model's outside check of the engine.

**How it showed.** A seat that was confirmed to Ann was Bob's after the hosts restarted.

**Cause.** As the brake let go, the engine took the inbox's next input, whatever its time. A host that replays has inputs far earlier than one that keeps up.

**Mend.** From format 5 no step sees an input before its time, which is asserted, and what was set aside goes first. Logs of format 4 must replay as they ran, so there a host delivers each batch just when a prompt one would have.

**Test.** `Brake.*`, and `MixedFeatures.GiveTheSameBitsOnEveryHost`, in which 43 of 60 logs failed before the engine's mends.

**Cost.** In format 4 a host that catches up runs to each batch's anchor. That was not measured.
