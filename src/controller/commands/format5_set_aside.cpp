#include "controller/commands/format5_set_aside.h"

#include "cluster/records/keys.h"
#include "common/base/codec.h"

namespace tercet::controller::format5 {
namespace {

const std::string kSetAside = cluster::keys::kState + "set-aside/";

struct SetAsideLedger {
  Bytes record;
  Bytes spec;

  TERCET_FIELDS(record, spec)
};

void delete_replicas(const SetAsideLedger& ledger, const Guest& successor, ClusterState& state) {
  const auto record = cluster::parse_record<cluster::GuestRecord>(ledger.record);
  const auto spec = record ? cluster::spec_named(record->spec_checksum, ledger.spec) : std::nullopt;
  if (!spec || succession_of(*spec) != succession_of(successor.record.spec)) return;
  for (const Member& member : record->assignment.members())
    state.write_tombstone(member.host, {.guest = spec->id, .stopped = true});
}

}  // namespace

bool has_ledger_set_aside(const cluster::Mirror& mirror) {
  return !mirror.under(kSetAside).empty();
}

void end_finished_restores(const cluster::Mirror& mirror, ClusterState& state, CommitChain& chain) {
  for (const Store::Item& item : mirror.under(kSetAside)) {
    const std::string name = item.key.substr(kSetAside.size());
    const Guest* successor = state.find(name);
    if (successor ? !successor->has_taken_its_origin() : state.quarantined().contains(name))
      continue;
    const auto ledger = decode<SetAsideLedger>(ByteView(*item.value));
    if (ledger && successor) delete_replicas(*ledger, *successor, state);
    chain.append({{item.key, std::nullopt}});
  }
}

}  // namespace tercet::controller::format5
