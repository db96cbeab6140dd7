// TLS, as a layer over any Stream.
#pragma once

#include <memory>
#include <string>

#include "platform/loop/event_loop.h"
#include "platform/streams/handshake_queue.h"
#include "platform/streams/stream.h"
#include "platform/tls/tls.h"

namespace tercet::net {

// Is given a session whose handshake has just ended.
using SessionCheck = std::function<bool(ssl_st* session)>;
// As Loop::offload().
using OffloadStep = std::function<void(Task work, Task done)>;

// Each gives a stream that is encrypted over `plain`. Writes wait for the handshake, which
// is computed off the loop: it takes milliseconds, and guests would see the loop stand still.
// With a `queue`, it takes its turn there. A `protocol` is asked for by ALPN. With `expected`, it
// fails before anything is written unless that approves of the server. Without `offload`, a client
// shares the threads of the node's links, so give one for a server that a tenant chooses.
std::unique_ptr<Stream> secure_as_server(EventLoop& loop, std::unique_ptr<Stream> plain,
                                         const Tls& tls, std::shared_ptr<HandshakeQueue> queue);
std::unique_ptr<Stream> secure_as_client(EventLoop& loop, std::unique_ptr<Stream> plain,
                                         const Tls& tls, const std::string& host,
                                         ByteView protocol = {}, SessionCheck expected = {},
                                         OffloadStep offload = {});

}  // namespace tercet::net
