// Times what a gateway answers itself. That reads its load, and needs no guest.
#pragma once

#include "lab/leak/channels.h"

namespace tercet::leak {

// Fills the channels from kGuestsChannels on, and touches no other. Returns at `end`.
Result<> probe_gateway(const std::string& guest_url, const std::string& admin_url,
                       std::shared_ptr<net::Tls> tls, double rate, RealTime end,
                       ChannelReadings& readings);

}  // namespace tercet::leak
