// A stranger chooses the URL of a merchant's webhook, and could name the tenant's bank or its
// private guest. So a call with an untrusted URL carries none of its guest's identity: the gateway
// sends it to no other guest, and to no origin that has a client certificate.
#pragma once

#include "common/base/bytes.h"
#include "common/base/format_rules.h"

namespace tercet {

// A program may set it to "true" or "false". No server sees it.
constexpr ByteView kUntrustedUrlHeader = "tercet-untrusted-url";
// The value that replicas give to each webhook. Unless the program has set the header too, it means
// "true" for a guest that may call a class of outside origins, and so does not know its receivers.
constexpr ByteView kUntrustedIfAnyClass = "auto";

namespace format_rules {
constexpr Rule marks_webhooks_urls{Format::kSixth};
}  // namespace format_rules

}  // namespace tercet
