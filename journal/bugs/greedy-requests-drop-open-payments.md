# Greedy requests dropped open payments

Script: `greedy-requests-drop-open-payments`, `greedy-requests-restart-a-sound-guest`

Found by: a model's outside check of the fixes of upgrades and SDKs.

**How it showed.** After eight requests that no heap could hold, 10 cards were charged and none booked.

**Cause.** The mend of `go-garbage-fails-every-request` restarted the guest at once, whatever was open, and did not look at how much was asked for.

**Mend.** It restarts only when no other request, writing call, marked work or old program is open. A growth of over half the limit does not count. Holding requests until then was rejected, since any client could cause that.

**Test.** `FullMemory`

**Cost.** A guest that fails only some requests and always has work open is not restarted.
