// Times HTTP/2 pings on one connection. A gateway answers each as soon as it has read it.
#pragma once

#include <deque>

#include "lab/leak/probe_client.h"
#include "platform/os/address.h"
#include "platform/streams/stream.h"

namespace tercet::leak {

class Pinger final : private net::Stream::Reader {
 public:
  // A gateway closes a connection that sends many more a second.
  static constexpr double kMostRate = 80;

  // `tls` is needed only if the origin is secure.
  Pinger(net::EventLoop& loop, net::Origin origin, std::shared_ptr<net::Tls> tls,
         std::vector<ChannelReading>& readings)
      : loop_(loop), origin_(std::move(origin)), tls_(std::move(tls)), readings_(readings) {}

  // If the connection has been closed, this opens another instead.
  void ping();

 private:
  void connect();
  void on_bytes(ByteView bytes) override;
  void on_error(ByteView reason) override;

  net::EventLoop& loop_;
  const net::Origin origin_;
  const std::shared_ptr<net::Tls> tls_;
  std::vector<ChannelReading>& readings_;
  std::unique_ptr<net::Stream> stream_;
  bool is_greeted_ = false;
  Bytes received_;
  std::deque<RealTime> unanswered_;
};

}  // namespace tercet::leak
