// The receiver of a drawn program's feed. It is slow, loses batches and answers, takes some batches
// long after their timeouts, and at times is down or has lost all that it knew.
#pragma once

#include "sim/simulation.h"
#include "support/feed_copy.h"

namespace tercet::sim {

class FeedReceiver {
 public:
  static constexpr ByteView kOrigin = "http://reports.example";

  // It has its own random numbers, so that a run with no feed does not depend on it.
  FeedReceiver(Simulation& run, uint64_t seed) : run_(run), random_(seed * 43) {}

  bool is_wanted() const { return is_wanted_; }
  // It may be empty.
  std::string draw_url() {
    return random_.percent(20) ? "" : fmt::format("{}/{}", kOrigin, random_.below(2));
  }
  // True if the tenant is to change the URL now.
  bool disturb() {
    is_down_ = random_.percent(25);
    if (random_.percent(5)) copy_ = {};
    return random_.percent(15);
  }
  void heal() { is_down_ = false, failing_percent_ = 0; }
  const test::FeedCopy& copy() const { return copy_; }

  static bool is_for_it(const Call& call) { return call.request.body.starts_with(R"({"guest")"); }
  void take(Machine& gateway, const Call& call,
            const std::function<void(const Response&)>& respond) {
    const bool fails = is_down_ || random_.percent(failing_percent_);
    const Bytes body(call.request.body);
    auto& loop = gateway.node->process.loop;
    const uint16_t status = fails ? 0 : apply(body);
    if (fails && !is_down_ && random_.percent(50))
      loop.after(random_.spread(1ms, 10s), [this, body] { apply(body); });
    loop.after(random_.spread(1ms, slowest_), [=] { respond({status}); });
  }

 private:
  uint16_t apply(ByteView body) {
    try {
      const uint16_t status = copy_.take(body);
      run_.narration.say("the feed's receiver answers {:.120} with {}", body, status);
      return status;
    } catch (const std::exception& error) {
      run_.narration.violation("{}", error.what());
    }
  }

  Simulation& run_;
  Random random_;
  const bool is_wanted_ = random_.percent(60);
  const Duration slowest_ = random_.spread(2ms, 1s);
  unsigned failing_percent_ = random_.below(30);
  bool is_down_ = false;
  test::FeedCopy copy_;
};

}  // namespace tercet::sim
