# Links that outlast their authority

**The problem.** When an authority is dropped, a link that was opened with one of its certificates must not live on: it may be a thief's. But links last for years, and no request may fail.

| option | why not, or why |
| --- | --- |
| Leave open links alone | Whoever held a link keeps it. The rotation would not do what it is for. |
| Close each link, and let it be dialled again | A request that one gateway has passed on to another gets 504 when their link closes. We read that in `RelayPeer::lose_link`, and did not build it. |
| Open the next link before closing the last | Messages must keep their order, so every user of a link would need a handover of its own. |
| TLS's own authentication after the handshake | It serves only for the client's certificate, and our record layer has taken the session from OpenSSL by then. |
| **Prove the new certificate on the link** | Chosen. Nothing above the link can tell. |

The proof is the certificate, and its key's signature of a value that TLS exports from this session, which differs for the two ends. So it cannot be replayed on another link, nor sent back.
That is the idea of RFC 9261. The receiver only keeps the last proof, and checks it when its own files change: one link every 5 ms, so that a gateway's loop never stands still.

The price is that a link's traffic keys still descend from its first handshake. Whoever has copied them out of a process's memory can read on until that process is restarted.

**etcd** does not read its authorities again. Certificates that are signed across could spare one restart of two, but the last is needed anyway, to stop trusting the former. What matters more is to know that each restart was done.
A TLS server names the authorities that it trusts when it asks for the client's certificate. So every authority now has a name of its own, and a controller reads those names from a handshake.

**Revocation is by id, and for good.** A list of serial numbers would let an id be used again, but each node has had many certificates, and the list would need them all.

**Measured.** On one machine, with 60 hosts, 2 gateways, 3 members of etcd and 40 guests at 1,000 requests a second, the authority was replaced in 13 s, most of it etcd's six restarts. No link was closed.
A host with two replicas was then revoked. Of 30,238 requests none was refused, wrong or repeated, the p99 was 19.5 ms and the longest stall 75 ms.

**What failed.** At first every node, hosts too, heard no link until it had read who is revoked. A test showed that a host which restarts without etcd then no longer answered its gateways. Now it answers, and its replicas wait for the list.

**The history.** An entry is added to the transaction that carries its change. One book for all would have let a tenant push out everybody's entries in 200 s, at her 50 requests a second, and its numbers would have told her how busy the others were.
So each tenant has her own, and a second for what the operator did to her. The leader reads them 100 entries at a time, since it parses etcd's answers on the loop that detects failures.
