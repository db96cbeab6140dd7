// The lowest layer of a Stream: a TCP socket on the loop.
#pragma once

#include <memory>

#include "platform/net/address.h"
#include "platform/net/descriptor.h"
#include "platform/net/event_loop.h"
#include "platform/net/poller.h"
#include "platform/net/stream.h"

namespace tercet::net {

// Races the host's addresses: see AddressRace.
std::unique_ptr<Stream> dial(EventLoop& loop, const HostPort& server,
                             Priority priority = Priority::kOrdinary);
// A stream that fails at once, for callers that report errors only through callbacks.
std::unique_ptr<Stream> failed_stream(EventLoop& loop, Error error);
// Takes a socket that is connected and does not block.
std::unique_ptr<Stream> adopt_socket(EventLoop& loop, Descriptor socket, Priority priority);

// A TCP socket with our options, which those that it accepts inherit.
Descriptor open_socket(int family);

}  // namespace tercet::net
