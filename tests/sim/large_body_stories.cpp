#include "sim/large_body_stories.h"

#include "common/base/files.h"
#include "common/exchange/large_body.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

// Two guests of cluster/guests/mirror.c. "near" echoes a body, or has "far" do so.
class Mirrors {
 public:
  struct Echo {
    Bytes body;
    bool is_forwarded = false;
    std::optional<Bytes> headers;  // Of its reply.
    RealTime left;
  };

  explicit Mirrors(Simulation& run) : run_(run), random_(run.random.fork()) {
    static const Bytes module = read_file(TERCET_TALLY_FOLDER "/simulated_mirror.wasm").value();
    for (const char* name : {"near", "far"}) {
      run.start({{.name = name,
                  .tenant = "ann",
                  .timing = run.timing(),
                  .memory_mib = 48,
                  .allowed_calls = {"http://*.tercet"}},
                 module});
    }
    await_health();
  }

  GuestId id_of(ByteView name) const {
    for (const auto& [guest, record] : run_.census.guests()) {
      if (record.spec.name == name) return guest;
    }
    return {};
  }

  void await_health() {
    run_.await("the guests to serve", 60s,
               [&] { return run_.healthy(id_of("near")) && run_.healthy(id_of("far")); });
  }

  const Echo& send(size_t size, bool is_forwarded) {
    Echo& echo = echoes_.emplace_back(Echo{random_.bytes(1009), is_forwarded});
    while (echo.body.size() < size) echo.body += echo.body;
    echo.body.resize(size);
    run_.world.scheduler.after(random_.between(0ns, 150ms),
                               [this, number = echoes_.size() - 1] { attempt(number); });
    return echo;
  }

  void send_mixture() {
    for (const bool is_forwarded : {false, true}) {
      send(random_.between(kMaxBody + kMaxBesideBody + 1, 3 * kMaxBody), is_forwarded);
      for (int each = 0; each < 4; ++each) send(random_.below(3000), is_forwarded);
    }
  }

  const std::deque<Echo>& await_answers() {
    run_.await("every answer", 60s, [&] {
      return std::ranges::all_of(echoes_,
                                 [](const Echo& echo) { return echo.headers.has_value(); });
    });
    return echoes_;
  }

 private:
  void attempt(size_t number) {
    const Echo& echo = echoes_[number];
    if (echo.headers) return;
    run_.world.scheduler.after(4s, [this, number] { attempt(number); });
    const GuestId guest = id_of("near");
    const Request request{"POST", echo.is_forwarded ? "/forward" : "/echo",
                          "X-To: http://far.tercet/echo\r\n", echo.body};
    for (const Machine* machine : run_.fleet.with_role(Role::kGateway)) {
      GatewayNode* node = machine->gateway();
      if (!node || !node->agent().find(guest).local) continue;
      node->process.loop.defer([=, this] {
        node->gateway().submit(guest, {std::to_string(number), request}, gateway::Await::kReply,
                               std::bind_front(&Mirrors::hear, this, number));
      });
    }
  }

  void hear(size_t number, const gateway::Answer& answer) {
    if (answer.verdict != gateway::Verdict::kReplied) return;
    Echo& echo = echoes_[number];
    const Response& response = answer.reply.response;
    if (response.status != 200 || response.body != echo.body) {
      run_.narration.violation("request {} of {} bytes got {}, and {} other bytes", number,
                               echo.body.size(), response.status, response.body.size());
    }
    echo.headers = response.headers;
    echo.left = answer.leave_at.value_or(RealTime{});
  }

  Simulation& run_;
  Random random_;
  std::deque<Echo> echoes_;
};

Simulation::Setup setup_for_mirrors(Simulation::Setup setup, uint64_t seed) {
  setup.guests = 0;
  setup.fleet.hosts = setup.fleet.labels = 8;
  setup.fleet.gateways = 1 + seed % 2;
  setup.fleet.has_real_callers = true;
  return setup;
}

void strike_a_mirror(Simulation& run, Nemesis& nemesis) {
  constexpr std::array kFaults = {&Nemesis::kill,    &Nemesis::cut_power,  &Nemesis::pause,
                                  &Nemesis::isolate, &Nemesis::move_guest, &Nemesis::black_out};
  Machine& machine = run.random.percent(50) ? nemesis.some_gateway() : nemesis.some_seat();
  const size_t how = run.random.below(kFaults.size());
  run.narration.say("FAULT: {} is struck, in manner {}", machine.name, how);
  (nemesis.*kFaults.at(how))(machine, run.random.spread(10ms, 3s));
}

std::vector<Bytes> times_of_echoes(uint64_t seed, bool tracing, bool is_noisy) {
  // With no jitter, so that the two runs differ by the slow host alone.
  Simulation run(seed, tracing, setup_for_mirrors({.latency = {200us, 0us}}, seed));
  Nemesis nemesis(run);
  Mirrors mirrors(run);
  run.pass(1s);
  run.on_event = [&run, before = run.on_event](Machine& machine, GuestId guest,
                                               const trace::Event& event) {
    if (std::holds_alternative<trace::Slipped>(event))
      run.narration.violation("a large body cost a slip");
    before(machine, guest, event);
  };
  Machine& host = *seats_of(run, mirrors.id_of("near"))[0];
  mirrors.send_mixture();
  if (seed % 8 == 0) mirrors.send(kMaxLargeBody, false);
  run.pass(run.random.between(0ms, 600ms));
  if (is_noisy) seed % 4 < 2 ? nemesis.pause(host, 100ms) : nemesis.stall_guests(host, 100ms);
  std::vector<Bytes> times;
  for (const Mirrors::Echo& echo : mirrors.await_answers())
    times.push_back(
        fmt::format("{}left at {}", echo.headers.value(), echo.left.time_since_epoch().count()));
  return times;
}

}  // namespace

uint64_t large_bodies(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, setup_for_mirrors(draw_setup(seed), seed));
  Nemesis nemesis(run);
  Mirrors mirrors(run);
  for (uint64_t rounds = run.random.between(2, 3); rounds > 0; --rounds) {
    mirrors.send_mixture();
    run.pass(run.random.spread(30ms, 1s));
    for (uint64_t faults = run.random.between(1, 2); faults > 0; --faults)
      strike_a_mirror(run, nemesis);
    run.pass(run.random.spread(10ms, 3s));
  }
  nemesis.heal();
  const size_t sent = mirrors.await_answers().size();
  mirrors.await_health();
  const Mirrors::Echo& last = mirrors.send(1, false);
  mirrors.await_answers();
  if (!last.headers.value().starts_with(fmt::format("X-Count: {}\r", sent + 1)))
    run.narration.violation("after {} requests, the next one got {}", sent, last.headers.value());
  run.audit();
  return run.narration.fingerprint();
}

uint64_t large_bodies_noisy_neighbour(uint64_t seed, bool tracing) {
  const std::vector<Bytes> quiet = times_of_echoes(seed, tracing, false);
  const std::vector<Bytes> noisy = times_of_echoes(seed, tracing, true);
  World world(seed);
  const Narration narration(world.scheduler, seed, tracing);
  for (size_t echo = 0; echo < quiet.size(); ++echo) {
    if (quiet[echo] != noisy[echo])
      narration.violation("a slow host changed '{}' to '{}'", quiet[echo], noisy[echo]);
  }
  return checksum(quiet.back());
}

}  // namespace tercet::sim
