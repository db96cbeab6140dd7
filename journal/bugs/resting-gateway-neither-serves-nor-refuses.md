# A resting gateway neither served nor refused

Script: `resting-gateway-neither-serves-nor-refuses`

Found by: a model's outside check of overload.

**How it showed.** On 5% of a core, a flood's requests waited 30 s unread.

**Cause.** Client threads rested for as long as the core thread had no break, which the ticks of quiet guests can cause alone.

**Mend.** After a second they read again, take the quiet guests' requests and refuse the others. The longest wait in that scene was then 5 to 7 s.

**Test.** `ARestThatLastsGivesWayToRefusalsUntilTheCoreHasABreak`

**Cost.** Busy guests get 503, and no late reply, from a core thread that is behind for over a second.
