// The world outside: clients that retry as the documents tell them to, and a server for the
// guests to call. They go to any gateway that believes it owns the guest, deposed ones included.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "sim/call_attempts.h"
#include "sim/census.h"
#include "sim/fleet.h"
#include "sim/history.h"

namespace tercet::sim {

class Clients {
 public:
  struct Manner {
    bool keyed = true;
    bool asks_saved = false;  // First for the acknowledgement alone, then for the reply.
    bool stutters = false;    // Sends a duplicate at once, and another after the reply.
    size_t padding = 0;
    // Its key is a UUIDv7. A 202 would not tell whether that was refused, so it asks for none.
    bool stamps_key = false;
  };

  Clients(World& world, Narration& narration, Fleet& fleet, const Census& census);

  const Errand& send(GuestId guest, TallyAction action, uint32_t amount, Manner manner);
  // A request of any kind, drawn from `random` alone.
  void send_any(GuestId guest, Random& random);
  // `count` of them at uneven times within `span`.
  void send_burst(GuestId guest, int count, Duration span);

  // `copy` was restored from a backup of `original` that began at `began`. It has the same past up
  // to then, and the same clients may repeat their requests to it.
  void inherit(GuestId original, GuestId copy, Instant began);

  // The first few clients that were answered under a key ask once more.
  void repeat_old_requests(GuestId guest);

  // No client of a running guest waits any more.
  bool idle() const;
  History& history_of(GuestId guest);
  CallAttempts& call_attempts() { return call_attempts_; }

  // A client has heard for the first time that its request is saved.
  std::function<void(GuestId, const Errand&)> on_acknowledged;
  std::function<void(const Errand&, const gateway::Answer&)> on_answer;
  bool makes_calls = true;
  // When the outside answers the call that an errand led to. If set, it says the same each time.
  // If not, both are drawn anew for each attempt.
  std::function<Instant(const Errand&)> call_ends_at;
  // Whether a client asks again, when it has waited too long or to get a saved request's reply.
  bool repeats = true;
  // While this holds, a fresh UUIDv7 may be refused, and its client tries again.
  std::function<bool(const GuestSpec&)> calendar_may_be_wrong = [](auto&) { return false; };
  // So may one by these gateways until then, but only for being stamped too far ahead.
  std::map<const FakeLoop*, Instant> calendar_is_behind_until;

 private:
  struct Client {
    GuestId guest;
    Errand& errand;
    Manner manner;
    bool waiting = true;
    Scheduler::Handle patience;
  };

  static std::string key_of(const Client& client);
  void attempt(Client& client);
  void attempt_after(Duration delay, Client& client);
  void submit(Client& client, GatewayNode& gateway);
  void hear_when_due(Client& client, const gateway::Answer& answer, FakeLoop& loop);
  void hear(Client& client, const gateway::Answer& answer, const FakeLoop& gateway);
  void hear_key_refused(Client& client, uint16_t status, const FakeLoop& gateway);
  // After a refusal by the replicas.
  void try_again(Client& client);
  void finish(Client& client);
  void serve_call(Machine& gateway, const GuestSpec& spec, uint64_t number, const Call& call,
                  std::function<void(const Response&)> done);

  Scheduler& scheduler_;
  Narration& narration_;
  Fleet& fleet_;
  const Census& census_;
  Random arrivals_;  // Never drawn from in answer to the cluster, so faults do not shift it.
  Random reactions_;
  std::deque<Client> clients_;
  std::map<GuestId, int> unfinished_;
  std::map<GuestId, History> histories_;
  CallAttempts call_attempts_{narration_};
};

}  // namespace tercet::sim
