#include "sim/drawn_programs.h"

#include <sstream>

#include "cluster/records/env_encryption.h"
#include "common/base/codec.h"
#include "common/base/files.h"
#include "common/model/shard_choice.h"
#include "sim/archive_stories.h"
#include "sim/feed_receiver.h"
#include "sim/questioner.h"

namespace tercet::sim {
namespace {

const Bytes& improviser_module() {
  static const Bytes module = read_file(TERCET_TALLY_FOLDER "/improviser.wasm").value();
  return module;
}

// The steps are those of tally/improviser.c.
struct DrawnHandler {
  explicit DrawnHandler(Random& random)
      : is_stored(random.percent(30)), has_lock(!is_stored && random.percent(30)) {
    const auto size = [&] { return random.below(uint64_t{600'000} >> random.below(12)); };
    const auto milliseconds = [&] { return random.spread(1ms, 4s) / 1ms; };
    const auto dawdle = [&] {
      while (random.percent(40)) {
        const std::array<Bytes, 5> kinds{"r", "g", "q", fmt::format("s{}", milliseconds()),
                                         fmt::format("w{}", size())};
        steps += random.pick(kinds);
      }
    };
    dawdle();
    if (random.percent(20)) steps += fmt::format("t{}", milliseconds());
    if (is_stored) {
      steps += fmt::format("S{}{}", size(), random.percent(50) ? "A" : "");
    } else {
      if (has_lock) steps += "l";
      for (uint64_t charges = random.percent(70) ? 1 : 3; charges > 0; --charges) {
        steps += random.percent(50) ? "c" : "ca";
        dawdle();
      }
      steps += "a";
      dawdle();
      steps += fmt::format("b{}{}", size(), has_lock ? "u" : "");
    }
    dawdle();
    if (steps.size() >= 160) *this = DrawnHandler(random);
  }

  bool is_stored;
  bool has_lock;
  Bytes steps;
};

// Zero for a guest that is no service. It takes none of the run's random numbers.
uint32_t draw_shards(uint64_t seed) {
  Random random(seed * 47);
  return random.percent(20) ? random.between(2, 3) : 0;
}

Simulation::Setup setup_for_drawn_program(uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  Random random(seed * 41);
  setup.guests = 0;
  setup.fleet.has_real_callers = true;
  setup.fleet.gateway.reply_timeout = CallSettings::kUsualReplyTimeout;
  if (random.percent(50)) setup.fleet.gateway.checkpoint_ages = {300ms, 0ms};
  if (random.percent(40)) {
    setup.fleet.hosts = setup.fleet.labels = 7;
    setup.fleet.archivers = 3;
    setup.fleet.archiver = draw_archiver_options(random);
  }
  if (const uint32_t shards = draw_shards(seed))
    setup.fleet.hosts = setup.fleet.labels = 3 * shards + 4;
  return setup;
}

class DrawnProgram {
 public:
  DrawnProgram(uint64_t seed, bool tracing, const Simulation::Setup& setup)
      : run_(seed, tracing, setup),
        shards_(draw_shards(seed)),
        feed_(run_, seed),
        restores_(setup.fleet.archivers > 0) {
    if (restores_) run_.fleet.stop_recording();
    for (uint64_t count = random_.between(1, 3); count > 0; --count)
      run_.narration.say("a handler is {}", handlers_.emplace_back(random_).steps);
    open_bank();
    deploy();
  }

  uint64_t tell() {
    for (uint64_t rounds = random_.between(2, 5); rounds > 0; --rounds) {
      for (uint64_t count = random_.between(1, 12); count > 0; --count) place_order();
      for (uint64_t count = random_.between(1, 3); count > 0; --count) {
        run_.pass(random_.spread(10ms, 3s));
        if (shards_ > 0) name_ = Shard::name_of("shop", random_.below(shards_));
        disturb();
        disturb_feed();
      }
      run_.pass(random_.spread(100ms, 10s));
    }
    nemesis_.heal();
    for (const std::string& name : names()) {
      name_ = name;
      while (spec().data_mib < kAmpleMib) insist(raise_quota(kAmpleMib));
    }
    await_books();
    check_last_upgrade();
    await_books();
    name_ = names().front();
    await_exact_copy();
    if (!restores_) run_.audit();
    return run_.narration.fingerprint();
  }

 private:
  static constexpr uint32_t kAmpleMib = 96;
  using Change = std::function<void(controller::UpgradeOrder&)>;
  using Verdict = std::shared_ptr<std::optional<controller::Outcome<>>>;

  // It ignores keys.
  void open_bank() {
    run_.fleet.on_call = [this, slowest = random_.spread(10ms, 4s)](
                             Machine& gateway, const GuestSpec&, uint64_t, const Call& call,
                             const std::function<void(const Response&)>& respond) {
      if (FeedReceiver::is_for_it(call)) return feed_.take(gateway, call, respond);
      const uint16_t status = random_.percent(20) ? 402 : 200;
      const Bytes charge(call.request.body);
      if (!charge.empty()) {
        run_.narration.say("the bank answers {} with {}", charge, status);
        if (!statuses_.emplace(charge, status).second)
          run_.narration.violation("card {} pays twice", charge);
      }
      const Bytes receipt(random_.percent(10) ? random_.below(200'000) : 0, 'r');
      gateway.node->process.loop.after(random_.spread(1ms, slowest), [=] {
        respond({status, "", receipt});
      });
    };
  }

  void deploy() {
    constexpr uint64_t kFirstStyleThatAsksToStop = 2;
    const uint64_t style = random_.below(4);
    const uint64_t tick_ms = random_.percent(30) ? random_.between(100, 2000) : 0;
    never_rests_ = tick_ms > 0 && style < kFirstStyleThatAsksToStop;
    GuestSpec spec{.name = "shop",
                   .env = {fmt::format("STYLE={}", style), fmt::format("TICK_MS={}", tick_ms)},
                   .timing = run_.timing(),
                   .memory_mib = 16,
                   .allowed_calls = {"http://bank.example"}};
    spec.data_mib = random_.percent(70) ? random_.between(1, 3) : kAmpleMib;
    spec.restart_on_crash = true;
    if (feed_.is_wanted()) {
      spec.allowed_calls.emplace_back(FeedReceiver::kOrigin);
      spec.calls.value.feed = {feed_.draw_url()};
    }
    run_.narration.say("style {}, tick {} ms, {} MiB, {}", style, tick_ms, spec.data_mib,
                       is_rough_ ? "rough" : "calm");
    if (shards_ > 0) spec.key_headers.value = {.scope = {"Order"}};
    for (uint32_t number = 0; const std::string& name : names()) {
      spec.name = name_ = name;
      if (shards_ > 0) spec.shard.value = {"shop", number++, shards_, "salt"};
      run_.start({spec, improviser_module()});
      run_.await("the guest to serve", 30s, [&] { return run_.healthy(guest()); });
      spec.calls.value.feed = {};  // Only the first has a feed.
    }
  }

  std::vector<std::string> names() const {
    std::vector<std::string> all;
    for (uint32_t number = 0; number < shards_; ++number)
      all.push_back(Shard::name_of("shop", number));
    return all.empty() ? std::vector<std::string>{"shop"} : all;
  }

  // As a gateway would choose, by a shard that may have been restored or upgraded.
  std::string guest_for(size_t order) {
    if (shards_ == 0) return name_;
    return choose_shard(spec(), /*names_that_shard=*/false, fmt::format("order: {}\r\n", order))
        .value();
  }

  std::vector<GuestId> namesakes() const {
    std::vector<GuestId> found;
    for (const auto& [id, record] : run_.census.guests()) {
      if (record.spec.name == name_) found.push_back(id);
    }
    return found;
  }
  GuestId guest() const { return namesakes().empty() ? GuestId{} : namesakes().back(); }
  GuestSpec spec() { return run_.spec_with_env(guest()); }

  // Its client may send it again under another key, if the program would notice.
  void place_order() {
    const DrawnHandler& handler = random_.pick(handlers_);
    const Bytes words = fmt::format("{} {}", orders_.size(), handler.steps);
    orders_.push_back(&handler);
    const bool notices = handler.is_stored || (handler.has_lock && !is_rough_);
    do clients_.ask(random_.spread(1ms, 3s), {guest_for(orders_.size() - 1), "/run", words});
    while (notices && random_.percent(40));
  }

  void disturb() {
    const uint64_t kind = random_.below(is_rough_ ? 14 : 10);
    if (kind < 4) {
      upgrade(new_program());
    } else if (kind < 5) {
      upgrade(raise_quota(0));
    } else if (kind < 8 && may_lose_answers_) {
      strike_any_guest(run_, nemesis_);
    } else if (kind < 10 && restores_) {
      restore();
    } else if (kind == 10 || kind == 11) {
      clients_.ask(0ns, {name_, "/crash"});
    } else if (kind > 11) {
      upgrade([kind, change = new_program()](controller::UpgradeOrder& order) {
        change(order);
        (kind == 12 ? order.upgrade.force : order.upgrade.terms.value.discards_memory) = true;
      });
    }
  }

  void disturb_feed() {
    if (feed_.is_wanted() && name_ == names().front() && feed_.disturb())
      upgrade(set_feed(feed_.draw_url()));
  }

  static Change set_feed(const std::string& url) {
    return [url](controller::UpgradeOrder& order) {
      order.upgrade.terms.value.keeps_running = true;
      order.upgrade.to.calls.value.feed = {url};
    };
  }

  void await_exact_copy() {
    if (!feed_.is_wanted()) return;
    feed_.heal();
    while (spec().calls.value.feed.value.empty()) insist(set_feed(feed_.draw_url()));
    for (int tries = 0; tries < 30; ++tries) {
      const Questioner::Question& digest = clients_.ask(0ns, {name_, "/digest"});
      run_.pass(10s);
      if (feed_.copy().is_whole && digest.reply == feed_.copy().digest()) return;
    }
    run_.narration.violation("the feed's copy never equals the store");
  }

  // Some fail as they start, and are undone.
  Change new_program(bool may_fail = true) {
    return [this, may_fail](controller::UpgradeOrder& order) {
      // A custom section makes it another module.
      order.wasm = improviser_module() + encode(uint8_t{0}, encode(order.id));
      if (may_fail && random_.percent(20)) order.upgrade.to.env.emplace_back("BROKEN=1");
      if (random_.percent(50)) order.upgrade.terms.value.time_limit = random_.spread(1s, 20s);
    };
  }

  static Change raise_quota(uint32_t least_mib) {
    return [least_mib](controller::UpgradeOrder& order) {
      order.upgrade.terms.value.keeps_running = true;
      order.upgrade.to.data_mib = std::max(order.upgrade.to.data_mib + 1, least_mib);
    };
  }

  Verdict upgrade(const Change& change) {
    const auto verdict = std::make_shared<Verdict::element_type>();
    const GuestSpec from = spec();
    if (cluster::is_env_encrypted(from)) return verdict;
    controller::UpgradeOrder order{to_hex(random_.bytes(4)), from, {revision_of(from)}};
    change(order);
    run_.narration.say("upgrade {} is asked for", order.id);
    with_leader([this, order, verdict](controller::Controller& leader) {
      leader.upgrade(order, [this, id = order.id, verdict](const auto& outcome) {
        run_.narration.say("upgrade {}: {}", id, outcome ? "done" : outcome.error().message);
        *verdict = outcome.map([](const auto&) {});
      });
    });
    return verdict;
  }

  // Until the replicas have judged it. Returns why they refused it, if they did.
  std::string insist(const Change& change) {
    for (int tries = 0; tries < 100; ++tries, run_.pass(5s)) {
      const Verdict verdict = upgrade(change);
      run_.world.scheduler.run_until([&] { return verdict->has_value(); }, 60s);
      if (!*verdict) continue;
      const controller::Outcome<>& outcome = **verdict;
      if (outcome) return "";
      if (outcome.error().kind == controller::Refusal::Kind::kUndone)
        return outcome.error().message;
    }
    run_.narration.violation("no upgrade is taken");
  }

  void restore() {
    const GuestId original = guest();
    const bool replaces = random_.percent(50);
    run_.narration.say("the guest is {}", replaces ? "replaced" : "stopped and restored");
    for (int tries = 0; namesakes().size() != 1 || guest() == original; ++tries) {
      if (tries == 600) run_.narration.violation("the guest is never restored");
      with_leader([=, this, name = name_](controller::Controller& leader) {
        if (name != name_) return;
        if (!namesakes().empty() && guest() != original) return;
        if (!replaces && run_.census.find(original)) leader.stop(name, {}, [](const auto&) {});
        leader.restore_from_archive(
            {.name = name, .replace = replaces}, [this](const auto& outcome) {
              run_.narration.say("the restore: {}", outcome ? "done" : outcome.error().message);
            });
      });
      run_.pass(500ms);
    }
    run_.await("the restored guest to serve", 120s, [&] { return run_.healthy(guest()); });
  }

  void with_leader(const std::function<void(controller::Controller&)>& act) {
    if (const Machine* leader = run_.fleet.leader())
      leader->node->process.loop.defer([leader, act] { act(leader->controller()->controller()); });
  }

  // So that neither a host that refuses all upgrades nor one that drops all tickers would pass.
  void check_last_upgrade() {
    std::string refusal = insist(new_program(/*may_fail=*/false));
    for (int tries = 0; tries < 60 && !refusal.empty() && !never_rests_; ++tries) {
      run_.pass(10s);
      refusal = insist(new_program(/*may_fail=*/false));
    }
    if (refusal.empty() == never_rests_)
      run_.narration.violation("the last upgrade: {}", never_rests_ ? "it took over" : refusal);
  }

  // A lock can have all its orders wait in turn, and a timer that found no room comes back late.
  void await_books() {
    std::string missing;
    for (int tries = 0; tries < 120; ++tries) {
      const size_t charges = statuses_.size();
      std::vector<const Questioner::Question*> asked;
      for (const std::string& name : names()) asked.push_back(&clients_.ask(0ns, {name, "/books"}));
      run_.pass(10s);
      const bool are_read =
          std::ranges::all_of(asked, [](const auto* books) { return books->status == 200; });
      missing = are_read ? check_books(asked) : "the books cannot be read";
      if (missing.empty() && charges == statuses_.size()) return;
    }
    run_.narration.violation("{}", missing);
  }

  // Returns what may yet be put right.
  std::string check_books(const std::vector<const Questioner::Question*>& asked) {
    Bytes books, charge;
    for (const Questioner::Question* each : asked) {
      books += each->reply;
      for (std::istringstream lines(each->reply); std::getline(lines, charge);) {
        if (guest_for(std::stoul(charge)) != each->guest)
          run_.narration.violation("{} has another shard's charge {}", each->guest, charge);
      }
    }
    std::map<Bytes, uint16_t> unbooked = statuses_;
    std::istringstream lines(books);
    for (int count = 0, status = 0; lines >> charge >> count >> status; unbooked.erase(charge)) {
      const auto given = statuses_.find(charge);
      const bool is_true = given != statuses_.end() && status == given->second;
      const bool may_be_unknown = may_lose_answers_ || restores_ || given == statuses_.end();
      if (count != 1 || !(is_true || (status == 0 && may_be_unknown)))
        run_.narration.violation("charge {} is booked {} times, as {}", charge, count, status);
    }
    for (const auto& [name, status] : unbooked) {
      const DrawnHandler& handler = *orders_.at(std::stoul(name));
      if (handler.is_stored || !is_rough_)
        return fmt::format("charge {} of the handler {} is never booked", name, handler.steps);
    }
    return "";
  }

  Simulation run_;
  const uint32_t shards_;
  std::string name_;  // Of the guest or shard that is being dealt with.
  FeedReceiver feed_;
  Random& random_ = run_.random;
  Nemesis nemesis_{run_};
  Questioner clients_{run_};
  const bool restores_;
  const bool is_rough_ = random_.percent(33);
  const bool may_lose_answers_ = random_.percent(70);  // Since nodes are struck.
  bool never_rests_ = false;
  std::vector<DrawnHandler> handlers_;
  std::vector<const DrawnHandler*> orders_;
  std::map<Bytes, uint16_t> statuses_;  // What the bank has answered, by charge.
};

}  // namespace

uint64_t drawn_programs(uint64_t seed, bool tracing) {
  return DrawnProgram(seed, tracing, setup_for_drawn_program(seed)).tell();
}

}  // namespace tercet::sim
