# A slow partner turned the clock back

Script: `slow-partner-turns-the-clock-back`

Found by: a model's outside check of the engine.

**How it showed.** A request ran 12 s before it was sent, by the guest's clocks.

**Cause.** The brake took an empty inbox for a backlog, so its end appeared only with the next input, in the past.

**Mend.** The brake looks only at inputs that are due.

**Test.** `Brake.ThatLetGoLongAgoTurnsNoClockBack`.

**Cost.** It needs format 5, since old replicas agree on the wrong time.
