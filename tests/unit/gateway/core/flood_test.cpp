// One host invents outputs, for which no second copy ever comes.
#include "protocol/core/frame.h"
#include "protocol/sequencer/vote.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

using namespace protocol;

class ALiarWithManyGuests : public Stage {
 protected:
  void add_second_guest() {
    GuestSpec second = spec;
    second.id = {2};
    for (Machine& machine : machines) {
      machine.host->set_replica_configs({{spec, assignment.epoch}, {second, assignment.epoch}});
    }
    Assignment its_own = assignment;
    its_own.fresh = true;
    gateway->assign(second, its_own);
    ASSERT_TRUE(world.scheduler.run_until(
        [&] { return gateway->reports().at(1).state == GuestState::kStarted; }, 10s));
    its_own.fresh = false;
    ++its_own.version;
    gateway->assign(second, its_own);
  }
  // Each of h0's reports gets a log line of a MiB, until it has sent so many for that guest.
  void invent_lines(uint64_t for_each) {
    world.fabric.tamper = [this, for_each](const std::string& from, const std::string& to,
                                           Bytes& message) {
      if (from != "h0" || to != "g") return;
      const auto [header, messages] = open_frame(SharedBytes(Bytes(message))).value();
      FrameWriter forged;
      ASSERT_TRUE(read_messages<ToSequencer>(messages, [&](Addressed<ToSequencer> said) {
        auto* progress = std::get_if<Progress>(&said.message);
        if (uint64_t& count = invented[said.guest]; progress && count < for_each) {
          progress->outputs.push_back({OutputKind::kLog, 1'000'000 + ++count, {}, line_});
        }
        forged.add(said.guest, said.session, said.message);
      }));
      message = forged.finish(header);
    };
  }

  std::map<GuestId, uint64_t> invented;

 private:
  const SharedBytes line_{Bytes(1 << 20, 'x')};
};

TEST_F(ALiarWithManyGuests, HasOneAllowanceForAllOfThem) {
  constexpr uint64_t kLines = (OutputVote::kMaxWaitingBytes >> 20) * 5 / 8;
  add_second_guest();
  invent_lines(kLines);
  bool was_put_down = false;
  while (!was_put_down && (invented[{1}] < kLines || invented[{2}] < kLines)) {
    send();
    gateway->submit({2}, {"", {.method = "GET", .target = "/"}}, Await::kReply,
                    [](const Answer&) {}, {0, gateway_process->loop.received_at()});
    was_put_down = world.scheduler.run_until(
        [&] {
          return std::ranges::any_of(gateway->reports(), [](const GuestReport& guest) {
            return guest.replicas[0].state == ReplicaState::kDown;
          });
        },
        20ms);
  }
  EXPECT_TRUE(was_put_down);
  const uint64_t lines = invented[{1}] + invented[{2}];
  EXPECT_GT(lines, kLines);
}

}  // namespace
}  // namespace tercet::gateway
