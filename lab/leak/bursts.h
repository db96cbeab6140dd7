// The receiver's own burden: a burst of work in each symbol, kept just heavy enough to reach a
// threshold. It knows no setting of the cluster but the tick, and steers by its replies alone.
#pragma once

#include "lab/leak/attacks.h"
#include "lab/leak/probe_client.h"
#include "lab/leak/steering.h"

namespace tercet::leak {

class Bursts {
 public:
  // Begins at once, in step with the schedule's symbols. Each burst adds to `lateness`.
  Bursts(ProbeClient& client, const Listening& listening, Duration tick,
         const SymbolSchedule& schedule, std::vector<ChannelReading>& lateness);

  // Tells it of a request that asked for no work. Those show what is on time.
  void note_plain(RealTime sent, const SpyReply& reply);

  double amount() const { return steering_.amount(); }

 private:
  // The offsets of SpyReply.
  struct Offsets {
    Duration delivery{};
    Duration release{};
  };

  void renew_usual();
  void send(RealTime due);
  void steer(Duration late, Duration spent);

  ProbeClient& client_;
  const Listening listening_;
  const Duration tick_;
  const Duration spacing_;
  std::vector<ChannelReading>& lateness_;
  Steering steering_;
  std::vector<Offsets> latest_;
  std::optional<Offsets> usual_;  // No burst is sent until this is known.
  Duration worst_delivery_{};     // Since the last burst's reply.
  size_t unanswered_ = 0;
};

}  // namespace tercet::leak
