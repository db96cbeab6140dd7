// A host's links to the hosts that it shares guests with, for proposals that go seat to seat.
#pragma once

#include <map>
#include <memory>

#include "protocol/frame.h"
#include "runtime/network.h"

namespace tercet::host {

class PeerLinks {
 public:
  PeerLinks(Network& network, uint64_t& frames_sent)
      : network_(network), frames_sent_(frames_sent) {}

  // Ahead of need, so that no request waits for a handshake.
  void open(const Member& to) {
    Channel& channel = channels_[to.host];
    if (channel.link) return;
    channel.link = network_.connect(to.address);
    channel.link->start({[](SharedBytes) {}, [this, host = to.host] { channels_.erase(host); }});
    channel.link->send(protocol::encode_hello({.to = to.host, .from_seat = true}));
  }

  void send(const HostId& to, GuestId guest, protocol::Session session,
            const protocol::Proposal& proposal) {
    const auto found = channels_.find(to);
    if (found != channels_.end()) found->second.frame.add(guest, session, proposal);
  }

  void flush() {
    for (auto& [host, channel] : channels_) {
      if (channel.frame.empty()) continue;
      ++frames_sent_;
      channel.link->send(channel.frame.finish({}));
    }
  }

 private:
  struct Channel {
    std::unique_ptr<Link> link;
    protocol::FrameWriter frame;
  };

  Network& network_;
  uint64_t& frames_sent_;
  std::map<HostId, Channel> channels_;
};

}  // namespace tercet::host
