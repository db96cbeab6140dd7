// The lowest layer of a Stream: a TCP socket on the loop.
#pragma once

#include <memory>

#include "platform/loop/event_loop.h"
#include "platform/loop/poller.h"
#include "platform/loop/resolver.h"
#include "platform/os/address.h"
#include "platform/os/descriptor.h"
#include "platform/streams/stream.h"

namespace tercet::net {

// Races the host's addresses: see AddressRace.
std::unique_ptr<Stream> dial(EventLoop& loop, const HostPort& server,
                             Priority priority = Priority::kOrdinary);
// As Resolver::look_up(), but it may answer at once.
using Resolve = std::function<void(const HostPort&, Resolver::Done)>;
// Connects only to what `resolve` gives, even for a host in numbers.
std::unique_ptr<Stream> dial(EventLoop& loop, const HostPort& server, const Resolve& resolve);
// A stream that fails at once, for callers that report errors only through callbacks.
std::unique_ptr<Stream> failed_stream(EventLoop& loop, Error error);
// Takes a socket that is connected and does not block.
std::unique_ptr<Stream> adopt_socket(EventLoop& loop, Descriptor socket, Priority priority);

// A TCP socket with our options, which those that it accepts inherit.
Descriptor open_socket(int family);

}  // namespace tercet::net
