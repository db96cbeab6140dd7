// Clients that know a guest only by its name, and the partner that it charges. They ask whichever
// gateway has a guest, be that the original or a continuation, until they are answered.

#pragma once

#include "sim/simulation.h"

namespace tercet::sim {

class Shoppers {
 public:
  // It takes over the run's outbound calls. It is a violation if an order is charged under two
  // keys.
  explicit Shoppers(Simulation& run);

  // At uneven times within `span`.
  void order(int count, Duration span);
  // One order that makes a call. Returns how long its call took to leave.
  Duration time_a_charge();

  // What was confirmed within that time may be lost, unless it was charged.
  void excuse_last(Duration time);
  // With every fault healed, and `guest` the last continuation. It must know every order that was
  // charged, and every one that was confirmed before `confirmed_before`, with the same reply.
  void check(GuestId guest, Instant confirmed_before);

  // For a fork. From now on it is a violation if it makes a call that review() has not sent.
  void repeat_all();
  // Decides the calls that are held. True once the fork may be released.
  bool review(gateway::Gateway& gateway, GuestId fork);
  // That fork has been released, and its later calls are new.
  void allow_calls_of(GuestId fork) { released_ = fork; }
  // Each order must have had its reply, or else be refused as one that the original may have taken.
  void await_answers();
  // The same, and no call may have ended as unknown without being sent.
  void check_fork();

 private:
  struct Order {
    TallyOrder order;
    bool asks_saved = false;
    std::optional<GuestId> only_of;
    std::optional<Instant> confirmed;
    Bytes reply;
    std::optional<Digest> charged_under;
    Instant charged_at;
    bool is_excused = false;
    bool is_in_doubt = false;
    bool is_approved = false;
  };

  Order& add(TallyAction action);
  Order& order_of(const Call& call);
  void attempt(Order& order);
  Bytes ask(GuestId guest, const TallyOrder& order);

  Simulation& run_;
  Random random_;
  std::deque<Order> orders_;
  std::optional<GuestId> released_;
};

}  // namespace tercet::sim
