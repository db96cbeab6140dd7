// One gateway, four hosts and one probe guest on a simulated network. The test is the controller.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "common/base/files.h"
#include "gateway/core/gateway.h"
#include "host/core/host.h"
#include "sim/fakes/world.h"
#include "support/tested_format.h"

namespace tercet::gateway {

class Stage : public testing::Test {
 protected:
  struct Heard {
    std::optional<Verdict> verdict;
    std::string body;
    bool replayed = false;
    sim::Instant when{};
    Duration held{};

    int64_t field(const std::string& name) const {
      return std::stoll(body.substr(body.find('"' + name + "\":") + name.size() + 3));
    }
  };

  struct Machine {
    sim::FakeDisk disk;
    std::unique_ptr<sim::Process> process;
    std::unique_ptr<host::Host> host;
  };

  static std::string name(size_t host) { return fmt::format("h{}", host); }
  static Member member(size_t host) { return {HostId{name(host)}, name(host) + ":1"}; }

  Stage() { spec.format = assignment.format = test::tested_format(); }

  void SetUp() override {
    for (size_t host = 0; host < machines.size(); ++host) start_host(host);
    start_gateway();
    ASSERT_TRUE(reaches(GuestState::kStarted));
    change([](Assignment& next) { next.fresh = false; });
    ASSERT_TRUE(reaches(GuestState::kServing));
  }
  void TearDown() override {
    gateway_process->loop.stop();
    for (size_t host = 0; host < machines.size(); ++host) kill_host(host);
  }

  void start_host(size_t host) {
    Machine& machine = machines[host];
    auto& process = *(machine.process = std::make_unique<sim::Process>(world, name(host)));
    const auto fetch = [this](const std::string&, std::function<void(SharedBytes)> done, auto) {
      done(SharedBytes(read_file(BUILD_FOLDER "/guests/" + spec.name + ".wasm").value()));
    };
    machine.host = host::Host::open(process.loop, process.network, machine.disk,
                                    {member(host).host, member(host).address, 64 << 10, fetch})
                       .value();
    machine.host->set_replica_configs({{spec, assignment.epoch}});
  }
  void kill_host(size_t host) {
    Machine& machine = machines[host];
    if (machine.process) machine.process->loop.stop();
    machine.host.reset();
    machine.process.reset();
    machine.disk.lose_power();
  }

  // In place of any other.
  void start_gateway(const std::string& machine = "g") {
    if (gateway_process) gateway_process->loop.stop();
    gateway.reset();
    gateway_process = std::make_unique<sim::Process>(world, machine);
    const GatewayOptions options{.checkpoint_ages = ages,
                                 .pass_on = pass_on,
                                 .place_call = [this](auto&&, auto&&, auto&&, CallHandler handler) {
                                   ++calls_placed;
                                   last_call = std::move(handler);
                                 }};
    gateway = std::make_unique<Gateway>(gateway_process->loop, gateway_process->network, options);
    change([](Assignment& next) { ++next.epoch.value; });
  }
  void change(const std::function<void(Assignment&)>& edit) {
    edit(assignment);
    ++assignment.version;
    gateway->assign(spec, assignment);
  }

  const Heard& send(const std::string& key = "", Await await = Await::kReply, ByteView body = {},
                    uint64_t connection = 0, ByteView headers = {}) {
    Heard& heard = answers.emplace_back();
    gateway->submit(
        spec.id, {key, {.method = "GET", .target = "/", .headers = headers, .body = body}}, await,
        [this, &heard](const Answer& answer) {
          heard = {answer.verdict, Bytes(answer.reply.response.body), answer.reply.replayed,
                   instant_of(answer), answer.held};
        },
        {connection, gateway_process->loop.received_at()});
    return heard;
  }
  sim::Instant instant_of(const Answer& answer) const {
    const RealTime now = gateway_process->loop.now();
    return world.scheduler.now() + (std::max(now, answer.leave_at.value_or(now)) - now);
  }
  bool is_answered(const Heard& heard, Duration within = 1s) {
    return world.scheduler.run_until([&] { return heard.verdict.has_value(); }, within);
  }
  const Heard& call(const std::string& key = "") {
    const Heard& heard = send(key);
    EXPECT_TRUE(is_answered(heard));
    EXPECT_EQ(heard.verdict, Verdict::kReplied);
    return heard;
  }

  GuestReport report() const { return gateway->reports().at(0); }
  bool comes_to(const std::function<bool(const GuestReport&)>& holds) {
    return world.scheduler.run_until([&] { return holds(report()); }, 10s);
  }
  bool reaches(GuestState state) {
    return comes_to([&](const GuestReport& now) { return now.state == state; });
  }
  void pass_a_checkpoint() { world.scheduler.run_for(protocol::kCheckpointAge + 500ms); }

  sim::World world;
  GuestSpec spec{.id = {1},
                 .name = "probe",
                 .seed = std::string(64, 'a'),
                 .born = sim::FakeLoop::kBeginning,
                 .memory_mib = 1};
  Assignment assignment{.seats = {member(0), member(1), member(2)}};
  std::array<Machine, 4> machines;
  protocol::Checkpointer::Ages ages{.snapshot = 0s};  // Every checkpoint has a snapshot.
  std::unique_ptr<sim::Process> gateway_process;
  std::unique_ptr<Gateway> gateway;
  std::deque<Heard> answers;
  size_t calls_placed = 0;  // Nobody answers them.
  CallHandler last_call;
  decltype(GatewayOptions::pass_on) pass_on;
};

}  // namespace tercet::gateway
