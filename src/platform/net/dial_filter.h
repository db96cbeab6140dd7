// Has the kernel ignore attempts to connect from some sources, which costs this process nothing.
// Their clients' TCP repeats the attempt after a second. Open connections are not touched.
#pragma once

#include <set>

#include "platform/os/descriptor.h"
#include "platform/streams/source.h"

namespace tercet::net {

// Of more sources than this, the rest are not ignored.
constexpr size_t kMostIgnoredSources = 400;

// Replaces any earlier list.
void ignore_dials(const Descriptor& listener, const std::set<ClientSource>& sources);

}  // namespace tercet::net
