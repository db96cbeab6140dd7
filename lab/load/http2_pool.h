// A Client's HTTP/2 connections to one origin.
#pragma once

#include <list>
#include <memory>

#include "platform/http/connection_pool.h"

namespace tercet::http {

// It opens another connection when the server allows no more streams on those that it has. With as
// many as it may have, requests wait in the emptiest. Destroying it is allowed inside its
// callbacks.
class Http2Pool final : public OriginPool {
 public:
  Http2Pool(Loop& loop, const Client::Options& options, Dial dial);
  ~Http2Pool() override;

  void send(const Request& request, Duration timeout, Client::Done done, Client::OnLarge on_large,
            Client::Reuse, Client::MoreTime) override;
  bool tidy(RealTime now) override;

 private:
  class Channel;

  Channel& choose_channel();

  Loop& loop_;
  const Client::Options& options_;
  Dial dial_;
  std::list<Channel> channels_;
  Lifetime lifetime_;
};

// By prior knowledge. The server then says how many requests share a connection.
// It saves about a seventh of the CPU for busy guests, and nothing for quiet ones
// (docs/performance.md; it has no journal entry). It is off because not every server speaks it.
// Turn it on to measure a gateway, with `tercet bench --http2`.
inline constexpr ClientProtocol kHttp2{"h2",
                                       [](Loop& loop, const Client::Options& options,
                                          OriginPool::Dial dial) -> std::unique_ptr<OriginPool> {
                                         return std::make_unique<Http2Pool>(loop, options,
                                                                            std::move(dial));
                                       }};

}  // namespace tercet::http
