#include "sim/intruder.h"

#include "cluster/records/keys.h"
#include "protocol/core/authenticator.h"
#include "protocol/core/frame.h"

namespace tercet::sim {
namespace {

using namespace cluster;
using namespace protocol;

constexpr size_t kMaxLinks = 8;

}  // namespace

Intruder::Intruder(Simulation& run, Machine& host, uint64_t percent)
    : run_(run),
      host_(host),
      percent_(percent),
      random_(run.random.fork()),
      process_(run.world, host.name),
      tamper_before_(run.world.fabric.tamper) {
  run.narration.say("FAULT: {} is broken into, and changes {}% of its messages", host.name,
                    percent);
  run.distrust(host);
  host.node->on_rollback = [] {};  // Changing its calls to etcd may well make it think so.
  run.world.fabric.tamper = [this](const std::string& from, const std::string& to, Bytes& message) {
    tamper_before_(from, to, message);
    if (from == host_.name && random_.percent(percent_)) tamper(to, message);
  };
}

Intruder::~Intruder() { run_.world.fabric.tamper = tamper_before_; }

void Intruder::tamper(const std::string& to, Bytes& message) {
  const Role role = run_.fleet.named(to).role;
  if (role == Role::kGateway && random_.percent(95)) {
    message = forge_frame(message);
  } else if (role == Role::kController && random_.percent(80)) {
    mangle_as<ToController>(message);
    mangle_as<ToProxy>(message);
  } else {
    mangle_(message);
  }
}

template <class Message>
void Intruder::mangle_as(Bytes& message) {
  if (auto decoded = decode<Message>(message)) {
    mangle_(*decoded);
    message = encode(*decoded);
  }
}

// Most keep their guest and session, or the gateway would not look at them.
Bytes Intruder::forge_frame(const Bytes& frame) {
  auto opened = open_frame(SharedBytes(Bytes(frame)));
  if (!opened) return frame;
  FrameWriter forged;
  const auto forge = [&](const Addressed<ToSequencer>& honest) {
    for (uint64_t copies = random_.percent(80) ? 1 : random_.below(4); copies > 0; --copies) {
      Addressed<ToSequencer> lie = honest;
      forge_log(lie.message);
      for (uint64_t chance = 70; random_.percent(chance); chance = 30) {
        random_.percent(95) ? mangle_(lie.message) : mangle_(lie);
      }
      forged.add(lie.guest, lie.session, lie.message);
    }
  };
  if (!read_messages<ToSequencer>(opened->second, forge)) return frame;
  if (random_.percent(10)) mangle_(opened->first);
  return forged.finish(opened->first);
}

// A new gateway asks for the most advanced log, so the intruder claims that. It then gives a log
// that is changed as someone would who knows the format, and lacks only the key. Or it claims a
// late epoch for a log that it cuts short, which needs no key at all.
void Intruder::forge_log(ToSequencer& message) {
  if (auto* status = std::get_if<LogStatus>(&message)) {
    status->last += invented_ = random_.below(4);
    if (status->clock && random_.percent(30)) status->clock->time += 48h;
    cut_after_.reset();
    if (!status->blank() && random_.percent(20)) {
      cut_after_ = status->last = random_.between(status->runs.front().index, status->last);
      status->runs.push_back({status->last + random_.below(2), Epoch{1000}});
    }
  }
  auto* fetched = std::get_if<Fetched>(&message);
  if (!fetched || fetched->entries.empty()) return;
  std::vector<Entry>& entries = fetched->entries;
  if (cut_after_) {
    std::erase_if(entries, [&](const Entry& entry) { return entry.index > *cut_after_; });
    return;
  }
  const LogAuthenticator guess("", run_.census.guests().begin()->first);

  const uint64_t how = random_.below(4);
  const auto some = entries.begin() + static_cast<ptrdiff_t>(random_.below(entries.size()));
  if (how == 0) entries.erase(entries.begin(), some);
  if (how == 1) {
    some->inputs = random_.pick(entries).inputs;
    mangle_(*some);
    for (auto entry = some; entry != entries.end(); ++entry) {
      guess.sign(*entry, entry == some ? entry->previous : (entry - 1)->mac);
    }
  }
  for (Index count = 0; count < invented_; ++count) {
    const Entry& last = entries.back();
    Entry entry{last.format, last.index + 1, last.epoch, last.anchor + run_.timing().tick};
    entry.inputs = random_.pick(entries).inputs;
    if (entry.is_batch()) entry.decisions = {{entry.index, entry.anchor}};
    while (random_.percent(60)) mangle_(entry);
    guess.sign(entry, last.mac);
    entries.push_back(std::move(entry));
  }
}

void Intruder::attack(const GuestRecord& victim) {
  const uint64_t how = random_.below(4);
  if (how == 0) ask_a_host(victim);
  if (how == 1) pose_to_a_controller(victim);
  if (how >= 2) ask_a_proxy(victim);
}

// A host owes it no answer at all. But the controller may since have chosen the intruder to replace
// a slow seat of the victim's, and then it may have what any replica may ask for.
Link& Intruder::dial(const Machine& node, const GuestRecord& victim, Asks asks) {
  if (links_.size() == kMaxLinks) links_.pop_front();
  Link& link = *links_.emplace_back(
      process_.network.connect(address_of(node.name), [](const NodeIdentity&) { return true; }));
  const auto inspect = [this, &node, asks, guest = victim.spec.id,
                        name = victim.spec.name](const SharedBytes& answer) {
    const GuestRecord* now = run_.census.find(guest);
    const bool holds_it =
        now && std::ranges::count(now->assignment.members(), HostId{host_.name}, &Member::host) > 0;
    if (holds_it && asks == Asks::kAsAReplica) return;
    if (node.role == Role::kHost || answer.view().find(name) != ByteView::npos) {
      const bool is_its_own_report = answer.view().find("\"replicas\"") != ByteView::npos;
      if (!is_its_own_report)
        run_.narration.violation("{} told the intruder of {}", node.name, name);
    }
  };
  link.start({.on_message = inspect, .on_close = [] {}});
  return link;
}

void Intruder::ask_a_host(const GuestRecord& victim) {
  const HostId& seat = victim.assignment.seats[random_.below(kSeats)].host;
  const Asks asks = random_.percent(50) ? Asks::kAsAReplica : Asks::kAsAnother;
  Link& link = dial(run_.fleet.named(seat.value), victim, asks);
  if (asks == Asks::kAsAReplica) return link.send(encode_hello({seat, {{victim.spec.id}}}));
  link.send(encode_hello({seat}));
  FrameWriter frame;
  frame.add(victim.spec.id, {Epoch{victim.assignment.epoch.value + 1}, 1}, ToFollower(Fence{}));
  link.send(frame.finish({}));
}

// As the victim's gateway, which would be leaving, and would say that the victim was in trouble.
void Intruder::pose_to_a_controller(const GuestRecord& victim) {
  const Assignment& assignment = victim.assignment;
  std::vector<Machine*> controllers = run_.fleet.with_role(Role::kController);
  Link& link = dial(*random_.pick(controllers), victim, Asks::kAsAnother);
  link.send(encode(ToController(Hello{.role = Role::kGateway,
                                      .id = assignment.gateway.value,
                                      .incarnation = assignment.gateway_incarnation})));
  link.send(encode(ToController(Heartbeat{.leaving = true})));
  link.send(encode(ToController(
      Reports{{{assignment.format, victim.spec.id, assignment.version, GuestState::kDeposed}}})));
}

void Intruder::ask_a_proxy(const GuestRecord& victim) {
  std::vector<Machine*> proxies =
      run_.fleet.with_role(random_.percent(70) ? Role::kController : Role::kGateway);
  Link& link = dial(*random_.pick(proxies), victim, Asks::kAsAReplica);
  const std::string& name =
      random_.percent(80) ? host_.name : victim.assignment.seats[0].host.value;
  link.send(encode(ToController(ProxyHello{.host = name})));
  for (uint64_t number = 1; number <= 3; ++number) {
    link.send(encode(ToProxy{number, forge_call(victim)}));
  }
}

ToProxy::Body Intruder::forge_call(const GuestRecord& victim) {
  const HostId self{host_.name};
  const HostId& seat = victim.assignment.seats[0].host;
  const std::string secrets[] = {"",
                                 "/tercet/",
                                 keys::kGuests,
                                 keys::kSpecs,
                                 keys::kReplicaConfigs,
                                 keys::replica_configs(seat),
                                 keys::kReplicaConfigs + host_.name};
  HostRecord boast;
  boast.id = host_.name;
  boast.incarnation = 1;
  boast.address = address_of(host_.name);
  boast.machine = random_.percent(50) ? host_.label : victim.assignment.seats[0].machine;
  boast.slots = boast.machine == host_.label ? 1000 : Fleet::kSlots;
  const Store::Write writes[] = {
      {keys::kGuests + victim.spec.name, std::nullopt},
      {keys::replica_config(seat, victim.spec.id),
       print_record(PlacementRecord{.tombstone = Tombstone{victim.spec.id, true}})},
      {keys::kDrains + seat.value, "{}"},
      {keys::kHosts + seat.value, std::nullopt},
      {keys::kHosts + host_.name, print_record(boast)},
      {keys::kKept + host_.name, forge_kept_report(victim)}};

  const std::string& secret = secrets[random_.below(std::size(secrets))];
  if (random_.percent(20)) return ListCall{secret};
  if (random_.percent(20)) return WatchCall{secret, run_.world.etcd.revision()};
  return Store::Transaction{{}, {writes[random_.below(std::size(writes))]}};
}

// It would suspend the guest, or give it a new epoch. The seal is one that the host really has.
Bytes Intruder::forge_kept_report(const GuestRecord& victim) {
  KeptReplica replica{victim.spec.id, "", victim.assignment.epoch, victim.assignment.version,
                      victim.lineage};
  for (const Store::Item& item : run_.world.etcd.list(keys::replica_configs({host_.name})).items) {
    const auto own = parse_record<PlacementRecord>(*item.value);
    if (own && own->config) replica.seal = own->config->seal;
  }
  ++(random_.percent(50) ? replica.epoch.value : replica.lineage.swaps);
  return print_record(KeptRecord{{replica}});
}

}  // namespace tercet::sim
