// A planned move leaves no client of the old gateway without its own reply.
#include "gateway/requests/claimed_replies.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

// The guest echoes each request, and counts them. The stage's gateway is always the newest.
class MovedClients : public Stage {
 protected:
  struct Former {
    std::unique_ptr<sim::Process> process;
    std::unique_ptr<Gateway> gateway;
    ~Former() { process->loop.stop(); }
  };

  MovedClients() {
    spec.name = "../tests/cluster/guests/mirror";
    pass_on = [this](GuestId guest, Epoch, const ClientInput& input, Await await, Respond respond,
                     Arrival) { gateway->submit(guest, input, await, std::move(respond)); };
  }

  void quiesce() {
    bool has_drained = false;
    gateway->quiesce(spec.id, [&] { has_drained = true; });
    ASSERT_TRUE(world.scheduler.run_until([&] { return has_drained; }, 1s));
  }
  // The old gateway has yet to hear of it.
  Gateway& start_successor() {
    assignment.takeover = {.saved = report().saved.value, .awaits_last_gateway = true};
    Former& former = formers.emplace_back(std::move(gateway_process), std::move(gateway));
    start_gateway(fmt::format("g{}", formers.size()));
    return *former.gateway;
  }
  void pause_hosts(size_t count, Duration length) {
    for (size_t host = 0; host < count; ++host) machines[host].process->loop.pause_for(length);
  }
  void cut_from_hosts() {
    for (size_t host = 0; host < kSeats; ++host) world.fabric.cut("g", name(host));
  }

  const Heard& order(ByteView body) {
    const Heard& heard = send("", Await::kReply, body);
    world.scheduler.run_for(20ms);
    return heard;
  }
  void expect_reply(const Heard& heard, ByteView body) {
    ASSERT_TRUE(is_answered(heard, 5s));
    EXPECT_EQ(heard.verdict, Verdict::kReplied);
    EXPECT_EQ(heard.body, body);
  }
  void expect_orders_taken(int count) {
    std::optional<Bytes> headers;
    gateway->submit(spec.id, {.request = {.method = "GET", .target = "/"}}, Await::kReply,
                    [&](const Answer& answer) { headers = answer.reply.response.headers; });
    ASSERT_TRUE(world.scheduler.run_until([&] { return headers.has_value(); }, 5s));
    EXPECT_TRUE(headers->starts_with(fmt::format("X-Count: {}\r\n", count + 1))) << *headers;
  }

  std::deque<Former> formers;
};

TEST_F(MovedClients, GetTheirRepliesFromAMoveThatWasGivenUpAndCameAllTheSame) {
  quiesce();
  gateway->resume(spec.id);
  for (size_t host = 0; host < kSeats; ++host)
    world.fabric.slow_down(name(host), {.least = 20ms, .jitter = 0ns});
  const Heard& heard = order("first");
  const Index saved = report().saved.value.index;
  ASSERT_TRUE(comes_to([&](const GuestReport& now) { return now.saved.value.index > saved; }));
  ASSERT_FALSE(heard.verdict);
  start_successor().unassign(spec.id);
  expect_reply(heard, "first");
  expect_orders_taken(1);
}

class MovedClientsOfSlowHosts : public MovedClients {
 protected:
  void SetUp() override {
    MovedClients::SetUp();
    if (!claims_unsaved_inputs(test::tested_format())) GTEST_SKIP() << "they get 504";
  }
};

TEST_F(MovedClientsOfSlowHosts, GetTheirRepliesIfOnlyOneSeatHadTheirRequests) {
  pause_hosts(2, 1s);
  const Heard& heard = order("first");
  quiesce();
  start_successor().unassign(spec.id);
  expect_reply(heard, "first");
  expect_orders_taken(1);
}

TEST_F(MovedClientsOfSlowHosts, GetTheirOwnRepliesIfNoSeatHadTheirRequests) {
  cut_from_hosts();
  const Heard& first = order("first");
  const Heard& second = order("second");
  const Heard& third = order("third");
  quiesce();
  start_successor().unassign(spec.id);
  const Heard& stranger = order("stranger");
  expect_reply(first, "first");
  expect_reply(second, "second");
  expect_reply(third, "third");
  expect_reply(stranger, "stranger");
  expect_orders_taken(4);
}

// The second gateway seals strangers' requests under the ids that the first one claims.
TEST_F(MovedClientsOfSlowHosts, GetNoStrangersReplyFromAThirdGateway) {
  cut_from_hosts();
  std::vector<const Heard*> lost;
  for (int each = 0; each < 8; ++each) lost.push_back(&order("lost"));
  quiesce();
  Gateway& first = start_successor();
  ASSERT_TRUE(reaches(GuestState::kServing));
  pause_hosts(2, 1s);
  std::vector<const Heard*> strangers;
  for (int each = 0; each < 8; ++each) strangers.push_back(&order("stranger"));
  quiesce();
  first.unassign(spec.id);
  start_successor().unassign(spec.id);
  for (const Heard* heard : strangers) expect_reply(*heard, "stranger");
  for (const Heard* heard : lost) expect_reply(*heard, "lost");
  expect_orders_taken(16);
}

}  // namespace
}  // namespace tercet::gateway
