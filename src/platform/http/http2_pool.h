// A Client's HTTP/2 connections to one origin.
#pragma once

#include <list>
#include <memory>

#include "platform/http/connection_pool.h"

namespace tercet::http {

// It opens another connection when the server allows no more streams on those that it has. With as
// many as it may have, requests wait in the emptiest. Destroying it is allowed inside its
// callbacks.
//
// A lenient pool calls servers that are not ours. It sends no request until the server has shown
// that it speaks HTTP/2, and holds each large response back by its own window. A request that the
// server refuses unread, as when it retires a connection, is sent again.
class Http2Pool final : public OriginPool {
 public:
  Http2Pool(Loop& loop, const Client::Options& options, Dial dial);
  ~Http2Pool() override;

  void send(const Request& request, Duration timeout, Client::Done done, Client::OnLarge on_large,
            Client::Reuse, Client::MoreTime more_time) override;
  bool tidy(RealTime now) override;

 private:
  class Channel;
  struct Call;

  RealTime now() const;  // On the clock of the timeouts.
  Channel& choose_channel();

  Loop& loop_;
  const Client::Options& options_;
  Dial dial_;
  std::list<Channel> channels_;
  Lifetime lifetime_;
};

// By prior knowledge. The server then says how many requests share a connection.
// It saves about a seventh of the CPU for busy guests (docs/performance.md), and a handshake for
// each open call to a partner (journal/one-guest-at-full-speed.md). It is off because not every
// server speaks it. `tercet bench --http2` and a call's header Tercet-Http2 turn it on.
inline constexpr ClientProtocol kHttp2{"h2",
                                       [](Loop& loop, const Client::Options& options,
                                          OriginPool::Dial dial) -> std::unique_ptr<OriginPool> {
                                         return std::make_unique<Http2Pool>(loop, options,
                                                                            std::move(dial));
                                       }};

}  // namespace tercet::http
