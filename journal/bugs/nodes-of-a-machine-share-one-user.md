# Nodes of a machine share one user

Script: `nodes-of-a-machine-share-one-user`

Found by: a model's outside check of the code against outside specifications, at 7e8ce1c3.

**How it showed.** systemd resolved all nodes of a machine to one user.

**Cause.** A template's dynamic user is named after the template.

**Mend.** `User=tercet-%i`. A generator hashes ids that are no valid names, since refusing them would break fleets that have them. No unit was started to check it.

**Test.** `ops.package`.

**Cost.** systemd changes the owner of a node's state folder at its next start.
