# A backlog floods a partner, and an archiver lacks its pages

## The backlog

`long-pause-fails-charged-orders` had failed once, with 216 of 9,000 charged orders getting 500. Six copies at once on four cores all failed: 3,875 to 4,793 calls got "no response in time", most of them charged, and 251 to 477 were reset.

A guest may now have thousands of calls open, and each call that found no free connection opened one. Only TLS handshakes were limited. The partner's listen queue has 1,024 places, and resets and late requests are what its overflow gives. The kernel's counters were not read.

Every new connection now counts against the 256 handshakes until its first request is written. The same six copies then had 9,000 right replies each. A call that must not be repeated waits for a connection to have rested, where it used to take any once the handshakes were full.

Not measured: what this costs a sudden load on a distant partner without TLS, which now gets 256 new connections for each round trip. A partner that is slower than a call's timeout still gives status 0.

## The archiver

An archiver that was restarted without its file of cold pages said that it had caught up. A stop then deleted the hosts' copies, and the restore failed. It now reads each newest root when it starts, and counts for no call or stop while it knows of damage.

The first mend changed only what it tells gateways. The test still failed, since a stop asks the archiver itself. Damage below a sound root is still found only by a scrub.
