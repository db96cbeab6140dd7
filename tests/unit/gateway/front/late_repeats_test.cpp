// No call that writes is sent again once its partner may have forgotten its key.
#include <gtest/gtest.h>

#include "gateway/front/outbound_caller.h"
#include "sim/fakes/world.h"

namespace tercet::front {
namespace {

class LateRepeats : public testing::Test {
 protected:
  class Transport final : public CallTransport {
   public:
    explicit Transport(LateRepeats& test) : CallTransport(test.process.loop), test_(test) {}

    Send sender_for(const Path&) override {
      return [this](const Request&, Duration, http::Client::Done done, auto&&...) {
        ++test_.sendings;
        test_.end_sending = std::move(done);
      };
    }
    size_t places() const override { return 100; }
    bool has_time_to_spare() const override { return true; }

   private:
    LateRepeats& test_;
  };

  ~LateRepeats() override { process.loop.stop(); }

  // With an age, it is inherited.
  void place(ByteView method, std::optional<Duration> age = {}) {
    sendings = 0;
    status.reset();
    caller.place(spec, 1, {60s, {method, "http://bank.test/"}},
                 {.on_end = [this](const Response& result) { status = result.status; },
                  .inherited = age ? std::optional(VirtualTime(1s)) : std::nullopt,
                  .record = std::make_shared<gateway::CallRecord>(Epoch{2}),
                  .age = age.value_or(0ns)});
    pass(2s);
  }
  void answer(const Result<Response>& response) { std::exchange(end_sending, nullptr)(response); }
  void pass(Duration span) { world.scheduler.run_for(span); }

  sim::World world{1};
  sim::Process process{world, "gateway"};
  GuestSpec spec{.allowed_calls = {"http://bank.test"},
                 .idempotent_origins = {{"http://bank.test"}}};
  OutboundCaller caller{process.loop, std::make_unique<Transport>(*this), nullptr};
  int sendings = 0;
  http::Client::Done end_sending;
  std::optional<uint16_t> status;
};

TEST_F(LateRepeats, OnlyAReadIsSentAgainAfterAnOutageOfAnHour) {
  for (const ByteView method : {"POST", "PUT", "DELETE", "GET"}) {
    place(method, 50min);
    ASSERT_EQ(sendings, 1) << method;
    answer(Response{200});
    place(method, 1h);
    ASSERT_EQ(sendings, method == "GET" ? 1 : 0) << method;
    if (sendings == 0) {
      EXPECT_EQ(status, 0);
    }
  }
}

TEST_F(LateRepeats, AGatewayThatFreezesAmidItsRepeatsSendsNoMore) {
  place("POST", 1s);
  answer(Response{409});
  pass(2s);
  ASSERT_EQ(sendings, 2);
  answer(Response{409});
  process.loop.pause_for(48h);
  pass(49h);
  EXPECT_EQ(sendings, 2);
  EXPECT_EQ(status, 0);
}

TEST_F(LateRepeats, NorDoesOneWhoseMachineHasSlept) {
  place("POST");
  process.loop.step_wall_clock(48h);
  answer(fail("{}", http::Client::kClosedOnReuse));
  pass(2s);
  EXPECT_EQ(sendings, 1);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tercet::front
