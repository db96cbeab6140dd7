#pragma once

#include <memory>
#include <string>

#include "net/stream.h"
#include "net/tls.h"

namespace tercet::net {

// Each gives a stream that is encrypted over `plain`. Writes wait for the handshake.
std::unique_ptr<Stream> secure_as_server(std::unique_ptr<Stream> plain, const Tls& tls);
std::unique_ptr<Stream> secure_as_client(std::unique_ptr<Stream> plain, const Tls& tls,
                                         const std::string& host);

}  // namespace tercet::net
