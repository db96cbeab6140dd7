# TLS held memory that nothing counted

Script: `tls-chatter-exhausts-memory`, `tls-hellos-exhaust-memory`

Found by: the audit of commit 9f02c04a

**How it showed.** One client with no token kept asking for new keys, or to renegotiate, and read nothing: the gateway grew by 1.1 GiB. And 4,000 connections of ten bytes each took 896 MiB.

**The cause.** The limit on buffered bytes was looked at only when HTTP had something to do. OpenSSL's own answers never reached HTTP. Nor did its buffers, and it sets aside as much as a ClientHello claims, up to 128 KiB.

**The mend** is in `TlsStream`, so it holds for the client, admin and link ports, and for calls to partners.

- OpenSSL may say 1 KiB by itself. The count begins again when the peer sends data and has nothing unread.
- `HelloScreen` refuses a hello of over 16 KiB before OpenSSL sees it, also a second hello, and however it is cut into records. OpenSSL is not started until the first is whole. A client's certificates have the same limit.
- A handshake that has begun, and a record that has come in part, count as buffered bytes. So the usual eviction bounds them.
- A `close_notify` in the middle of a handshake ends the connection. Before, the connection stayed, and so did what came after.

The gateway now has 25 MiB before each script, and at most 26 after.

**The tests.** `TlsLimits.*`, in `tests/unit/platform/http`.

**The cost.** With more than about 4,000 handshakes half done, a gateway closes the oldest.
