# A killed rotation left a key without its certificate

Found by: a run of CI, in which `rotation.UnderLoad.a_rotation_goes_on_after_it_and_some_nodes_have_been_killed_in_each_step` failed once.

**How it showed.** `tercet rotate authority` was killed in its second step. A controller that was then restarted ended with "key values mismatch", and could not start until the rotation had been run again.

**Cause.** A node's key and certificate were two files, replaced one after the other. The kill fell between the two. An interrupted copy to a machine does the same. The authority had the same gap: its `ca.crt` named the new authority first while `ca.key` was still the old one's, so a certificate that was issued then was worthless.

**Fix.** A key's file now has its certificate too, and one rename replaces both. Nodes, the authority, and the etcd that `tercet up` starts read both from there. `node.crt` is still written, for other programs, and is used if `node.key` has no certificate, as in the folders of earlier releases. A node's digest covers the certificate that it uses, so a rotation still waits for a node that has been given only `node.crt`.

**Not chosen.** Exchanging the whole folder would be atomic too, but a confined host may read only the folder that it started with. Links to a folder of the current pair are skipped by the manual's `rsync -r`. Having `tercet up` finish the step first would leave etcd refusing new connections until then.

**What remains.** On a fleet, etcd and a gateway's default site are still given `node.crt` and `node.key`, since their units must also fit older folders. A copy that is interrupted between those two files has to be repeated.

**Test.** `rotation.ByHand.nodes_start_whichever_of_key_and_certificate_has_been_replaced`
