# An unfinished rotation kept a revoked key

Script: `unfinished-rotation-keeps-a-revoked-key`

Found by: a model that tested 0.3.0 on real processes.

**How it showed.** The last run of a rotation of the authority was never made. Later a gateway was revoked, and `tercet rotate authority` said "Replaced the authority" at once. No key had changed, and etcd still took the revoked one.

**Cause.** The command went on with whatever rotation it found, though that had already given the node a key of the new authority.

**Fix.** A rotation notes who was revoked before its step 2, which hands the new credentials out. If anybody else is revoked by its end, it begins another. That holds for the operator's token too. No command can know that a token was stolen, so a rotation that is resumed says when it began.

**Test.** `test_a_rotation_that_gave_a_node_its_key_is_followed_by_one_that_shuts_it_out`

**Cost.** A revocation in the midst of a rotation makes it twice as long.
