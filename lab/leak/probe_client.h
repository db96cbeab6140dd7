// A client of the receiving guest, and the readings that it takes.
#pragma once

#include "lab/leak/schedule.h"
#include "lab/leak/spy.h"
#include "lab/leak/statistics.h"

namespace tercet::leak {

struct ChannelReading {
  RealTime sent;
  std::optional<Duration> value;  // Empty if no answer came, which can be seen too.
};

std::vector<Symbol> sort_into_symbols(std::vector<ChannelReading> readings,
                                      const SymbolSchedule& schedule);

// The guest's clock has another zero than ours, and on another machine another rate. Both are taken
// from the lower quartile at either end, where interference has the least effect.
void remove_drift(std::vector<ChannelReading>& readings);

class ProbeClient {
 public:
  // The response is empty if none came.
  using OnReply = std::function<void(const Response&)>;

  ProbeClient(net::EventLoop& loop, const std::string& url, std::shared_ptr<net::Tls> tls);

  RealTime now() const { return loop_.now(); }

  void send(load::Message message, OnReply on_reply);
  void ask(load::Message message, std::function<void(const std::optional<SpyReply>&)> on_reply);
  // One try, of any URL, on a connection that has nothing else to carry.
  void fetch(http::Client& client, const std::string& url, OnReply on_reply);

  void after(Duration wait, Task task) { agenda_.after(wait, std::move(task)); }
  // Calls `task` about `rate` times a second until `end`, with the time at which it was due.
  void repeat(double rate, RealTime end, std::function<void(RealTime due)> task);
  void repeat_from(RealTime due, Duration spacing, RealTime end,
                   std::function<void(RealTime due)> task);
  // Runs the loop until `end` has passed and every request has ended.
  Result<> run(RealTime end);

 private:
  load::GuestClient::Done counted(OnReply on_reply);

  net::EventLoop& loop_;
  load::Gateways no_others_;
  load::Agenda agenda_;
  load::GuestClient caller_;
  size_t unanswered_ = 0;
};

}  // namespace tercet::leak
