# One client could fill a guest's room for keys

K69

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** Once one client had used up the room, every other's new ordinary key got 503 for up to a day.

**Cause.** No such key may be forgotten early, and callers were not told apart.

**Mend.** In part. To cap each address would refuse a guest's only caller what the manual promises, and headers can be invented. So a full guest has a quarter more room, up to 524,288 keys, for addresses that have brought under 1/64 of its room. Each gateway counts that, and says so in the logged input. It does not help behind a balancer, or against several addresses.

**Test.** `test_a_client_that_fills_the_room_for_keys_shuts_out_only_itself`. `test_a_client_behind_a_balancer_cannot_fill_anothers_room_for_keys` is expected to fail.

**Cost.** That room is half of the reserve for requests that had a 202. A gateway's counts take 512 KiB.
