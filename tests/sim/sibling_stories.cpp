#include "sim/sibling_stories.h"

#include "common/base/files.h"
#include "sim/questioner.h"

namespace tercet::sim {
namespace {

// Ann's guests "shop" and "books", Bob's "rival", and their clients.
class Traders : public Questioner {
 public:
  explicit Traders(Simulation& run) : Questioner(run) {
    static const Bytes module = read_file(TERCET_TALLY_FOLDER "/simulated_trader.wasm").value();
    for (const auto& [name, tenant] :
         {std::pair("shop", "ann"), {"books", "ann"}, {"rival", "bob"}}) {
      run.start({{.name = name,
                  .tenant = tenant,
                  .timing = run.timing(),
                  .memory_mib = 8,
                  .allowed_calls = {"http://*.tercet"}},
                 module});
    }
    await_health();
  }

  void await_health() {
    run_.await("the guests to serve", 30s, [&] {
      return run_.healthy(id_of("shop")) && run_.healthy(id_of("books")) &&
             run_.healthy(id_of("rival"));
    });
  }
};

Simulation::Setup setup_for_traders(Simulation::Setup setup, size_t gateways) {
  setup.guests = 0;
  setup.fleet.hosts = setup.fleet.labels = 10;
  setup.fleet.gateways = gateways;
  setup.fleet.has_real_callers = true;
  return setup;
}

std::vector<Bytes> times_of_trades(uint64_t seed, bool tracing, bool is_noisy) {
  // With no jitter, so that the two runs differ by the slow host alone.
  Simulation run(seed, tracing, setup_for_traders({.latency = {200us, 0us}}, 1 + seed % 2));
  Nemesis nemesis(run);
  Traders traders(run);
  Random random(seed);
  run.pass(1s);
  Machine& host = *seats_of(run, traders.id_of(random.percent(50) ? "shop" : "books"))[0];
  std::vector<const Traders::Question*> trades;
  while (trades.size() < 40) {
    trades.push_back(
        &traders.ask(random.between(0ns, 200ms),
                     {"shop", "/time", fmt::format("http://books.tercet/book/{}", trades.size())}));
  }
  if (is_noisy) seed % 4 < 2 ? nemesis.pause(host, 100ms) : nemesis.slow_network(host, 100ms);
  traders.await_answers();
  std::vector<Bytes> replies(trades.size());
  std::ranges::transform(trades, replies.begin(), &Traders::Question::reply);
  return replies;
}

}  // namespace

uint64_t siblings(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, setup_for_traders(draw_setup(seed), 1 + seed % 3));
  Nemesis nemesis(run);
  Traders traders(run);
  std::vector<const Traders::Question*> orders, intrusions;
  for (uint64_t rounds = run.random.between(2, 6); rounds > 0; --rounds) {
    for (int each = 0; each < 30; ++each) {
      orders.push_back(&traders.ask(
          run.random.between(0ns, 100ms),
          {"shop", "/call", fmt::format("http://books.tercet/book/{}", orders.size())}));
    }
    intrusions.push_back(&traders.ask(0ns, {"rival", "/call", "http://books.tercet/book/0"}));
    run.pass(run.random.between(10ms, 120ms));
    for (uint64_t faults = run.random.between(1, 2); faults > 0; --faults)
      strike_any_guest(run, nemesis);
    run.pass(run.random.spread(10ms, 3s));
  }
  nemesis.heal();
  traders.await_answers();
  traders.await_health();

  for (size_t order = 0; order < orders.size(); ++order) {
    if (orders[order]->status != 200 ||
        !orders[order]->reply.starts_with(fmt::format("{} 1 shop ", order)))
      run.narration.violation("order {} got {}: {}", order, orders[order]->status,
                              orders[order]->reply);
  }
  for (const Traders::Question* intrusion : intrusions) {
    if (intrusion->status != 599)
      run.narration.violation("another tenant's guest got {}", intrusion->status);
  }
  const Traders::Question& books = traders.ask(0ns, {"books", "/books"});
  traders.await_answers();
  if (books.reply != fmt::format("{} 0", orders.size()))
    run.narration.violation("of {} orders, those booked once and more often are {}", orders.size(),
                            books.reply);
  run.audit();
  return run.narration.fingerprint();
}

uint64_t siblings_noisy_neighbour(uint64_t seed, bool tracing) {
  const std::vector<Bytes> quiet = times_of_trades(seed, tracing, false);
  const std::vector<Bytes> noisy = times_of_trades(seed, tracing, true);
  World world(seed);
  const Narration narration(world.scheduler, seed, tracing);
  for (size_t trade = 0; trade < quiet.size(); ++trade) {
    if (quiet[trade] != noisy[trade] || !quiet[trade].starts_with(fmt::format("{} 1 shop ", trade)))
      narration.violation("a slow host changed '{}' to '{}'", quiet[trade], noisy[trade]);
  }
  return checksum(quiet.back());
}

}  // namespace tercet::sim
