#include "transcripts/runner/scenario.h"

#include "transcripts/runner/words.h"

namespace tercet::transcript {
namespace {

// Ticks and anchors both fall on this grid.
constexpr Duration kTimeStep = 250us;

Member member(const HostId& host) { return {host, host.value + ":7000", host.value}; }

}  // namespace

void Scenario::execute(const std::string& command, Words arguments) {
  const auto argument = [&](size_t place) {
    require(place < arguments.size(), "an argument is missing");
    return arguments[place];
  };
  const auto host = [&]() -> ScriptedHost& { return hosts_.at({argument(0)}); };
  const std::map<std::string, std::function<void()>> commands = {
      {"start", [&] { start(arguments); }},
      {"show", [&] { printer_.show(arguments); }},
      {"input", [&] { input(argument(0)); }},
      {"tick", [&] { pass(round_up(now_ + 1ns, spec_.timing.tick) - now_); }},
      {"wait", [&] { pass(parse_duration(argument(0))); }},
      {"hold", [&] { held_.merge(parts_named(arguments)); }},
      {"release",
       [&] {
         for (const auto& part : parts_named(arguments)) held_.erase(part);
       }},
      {"deliver", [&] { step_by_hand(arguments, Part::kNetwork); }},
      {"sync", [&] { step_by_hand(arguments, Part::kDisk); }},
      {"run", [&] { step_by_hand(arguments, Part::kReplica); }},
      {"drop", [&] { break_link({argument(0)}); }},
      {"crash",
       [&] {
         for (const std::string& node : arguments) crash(node);
       }},
      {"wipe", [&] { host().wipe(); }},
      {"restart", [&] { host().start(spec_, assignment_); }},
      {"corrupt", [&] { host().corrupt(); }},
      {"new-gateway", [&] { new_gateway(); }},
      {"add-learner", [&] { add_learner(argument(0), argument(1)); }},
      {"swap", [&] { swap(); }},
      {"logs",
       [&] {
         for (const auto& [id, each] : hosts_) printer_.print_always(id.value, each.describe_log());
       }},
  };
  require(commands.contains(command), "no such command");
  commands.at(command)();
  settle();
}

void Scenario::start(Words options) {
  for (const std::string& option : options) {
    const size_t equals = option.find('=');
    const std::string name = option.substr(0, equals);
    require(name == "grace" || name == "checkpoints", "no such option");
    (name == "grace" ? spec_.timing.grace : checkpoint_age_) =
        parse_duration(option.substr(equals + 1));
  }
  for (const char* name : {"a", "b", "c"}) {
    assignment_.seats.push_back(member({name}));
    add_host({name});
  }
  gateway_.emplace(spec_, assignment_, checkpoint_age_, printer_);
  settle();
  require(gateway_->sequencer().state() == GuestState::kStarted, "the guest did not start");
  assignment_.fresh = false;
  publish_assignment();
}

void Scenario::pass(Duration time) {
  for (const RealTime end = now_ + time; now_ < end; settle()) now_ += kTimeStep;
}

void Scenario::input(const std::string& number) {
  require(gateway_.value().submit(number, now_), "the last input is not sealed yet");
}

void Scenario::step_by_hand(Words hosts, Part part) {
  for (const auto& [host, each] : parts_named(hosts)) {
    while (each == part && step(host, part)) continue;
  }
}

void Scenario::crash(const std::string& node) {
  if (node == "gateway") {
    gateway_.reset();
    for (auto& [id, host] : hosts_) host.lose_link();
  } else {
    hosts_.at({node}).crash();
    break_link({node});
  }
}

void Scenario::new_gateway() {
  crash("gateway");
  ++assignment_.epoch.value;
  publish_assignment();
  gateway_.emplace(spec_, assignment_, checkpoint_age_, printer_);
}

void Scenario::add_learner(const std::string& learner, const std::string& leaver) {
  assignment_.learner = {member({learner}), {leaver}, assignment_.version + 1};
  add_host({learner});
  publish_assignment();
}

void Scenario::swap() {
  require(gateway_.value().sequencer().report(now_).wants_swap, "the gateway has not asked for it");
  const Learner learner = std::exchange(assignment_.learner, std::nullopt).value();
  std::ranges::replace(assignment_.seats, member(learner.replaces), learner.member);
  hosts_.erase(learner.replaces);
  publish_assignment();
}

// No host means every host, and no part means every part.
Scenario::Parts Scenario::parts_named(Words words) const {
  const std::map<std::string, Part> names = {
      {"network", Part::kNetwork}, {"disk", Part::kDisk}, {"replica", Part::kReplica}};
  std::set<HostId> hosts;
  std::set<Part> parts;
  for (const std::string& word : words) {
    if (names.contains(word)) {
      parts.insert(names.at(word));
    } else {
      require(hosts_.contains({word}), "no such host or part: " + word);
      hosts.insert({word});
    }
  }
  Parts named;
  for (const auto& [id, host] : hosts_) {
    for (const auto& [name, part] : names) {
      if ((hosts.empty() || hosts.contains(id)) && (parts.empty() || parts.contains(part))) {
        named.emplace(id, part);
      }
    }
  }
  return named;
}

void Scenario::add_host(const HostId& host) {
  hosts_.try_emplace(host, host, hosts_, printer_).first->second.start(spec_, assignment_);
}

void Scenario::publish_assignment() {
  ++assignment_.version;
  for (auto& [id, host] : hosts_) host.reassign(assignment_);
  if (gateway_) gateway_->sequencer().reassign(assignment_, now_);
}

void Scenario::break_link(const HostId& host) {
  hosts_.at(host).lose_link();
  if (!gateway_) return;
  gateway_->take_mail(host);
  gateway_->sequencer().on_link_lost(member(host), now_);
}

// The hosts take each step together, which is the easiest order to read.
void Scenario::settle() {
  for (bool busy = true; std::exchange(busy, false);) {
    show_time();
    if (gateway_) gateway_->poll(now_);
    show_time();
    for (auto& [id, host] : hosts_) busy |= !held_.contains({id, Part::kNetwork}) && deliver_to(id);
    for (const Part part : {Part::kDisk, Part::kReplica}) {
      for (auto& [id, host] : hosts_) busy |= !held_.contains({id, part}) && step(id, part);
    }
    for (auto& [id, host] : hosts_) {
      busy |= host.report(now_);
      busy |= !held_.contains({id, Part::kNetwork}) && deliver_from(id);
    }
  }
}

bool Scenario::step(const HostId& host, Part part) {
  if (part == Part::kNetwork) return deliver_to(host) || deliver_from(host);
  return part == Part::kDisk ? hosts_.at(host).sync() : hosts_.at(host).run();
}

bool Scenario::deliver_to(const HostId& host) {
  ScriptedGateway::Mail mail = gateway_ ? gateway_->take_mail(host) : ScriptedGateway::Mail();
  for (auto& [session, message] : mail) {
    if (!hosts_.at(host).is_up()) {
      break_link(host);
      break;
    }
    hosts_.at(host).receive(session, std::move(message), now_);
  }
  return !mail.empty();
}

bool Scenario::deliver_from(const HostId& host) {
  ScriptedHost::Mail mail = hosts_.at(host).take_mail();
  for (auto& [session, message] : mail) {
    printer_.print_arrival(host, message);
    gateway_.value().sequencer().receive(host, session, std::move(message), now_);
  }
  return !mail.empty();
}

// Lines show the guest's clock, by the last gateway that has set it.
void Scenario::show_time() {
  if (gateway_ && gateway_->sequencer().clock().offset() != 0ns) {
    clock_offset_ = gateway_->sequencer().clock().offset();
  }
  printer_.set_time(VirtualTime(now_.time_since_epoch() + clock_offset_));
}

}  // namespace tercet::transcript
