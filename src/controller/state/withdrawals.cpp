#include "controller/state/withdrawals.h"

#include <algorithm>

#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::controller {
namespace {

using cluster::WithdrawnRecord;

constexpr size_t kFingerprintSize = 6;
// For each tenant, of the names that no guest has now.
constexpr size_t kMostBytesOfFormerNames = 256 << 10;

std::string withdrawn_key(const Tenant& tenant, const std::string& name) {
  return fmt::format("{}{}/{}", cluster::keys::kWithdrawn, tenant, name);
}

std::string fingerprint(ByteView kind, ByteView setting) {
  return to_hex(sha256(encode(kind, setting)).substr(0, kFingerprintSize));
}

bool lists(const WithdrawnRecord& record, const std::string& fingerprint) {
  return std::ranges::count(record.fingerprints, fingerprint) > 0;
}

// To be open to all is a grant too. To be closed is none, and so is never taken back.
bool lists_token(const WithdrawnRecord& record, const std::string& hash) {
  return hash != kClosedToCallers && lists(record, fingerprint("token", hash));
}

}  // namespace

Withdrawals::Withdrawals(const cluster::Context& context, ClusterState& state,
                         LastingWriter& lasting)
    : context_(context), state_(state), lasting_(lasting) {
  for (const auto& [id, guest] : state.guests()) unchecked_.insert(guest.name());
  state.on_new_settings(std::bind_front(&Withdrawals::note, this));
}

// A secret may be easy to guess, and etcd must not show what it was.
std::string Withdrawals::fingerprint_of(const GuestSecret& secret) const {
  return fingerprint(secret.label(),
                     keyed_hash(keyed_hash(context_.seal_key, "withdrawn"), secret.value));
}

std::set<std::string> Withdrawals::fingerprints_of(const GuestSpec& spec) const {
  std::set<std::string> all{fingerprint("token", spec.caller_token_hash)};
  for (const GuestSecret& secret : spec.secrets.value) all.insert(fingerprint_of(secret));
  for (const std::string& origin : spec.allowed_calls) all.insert(fingerprint("origin", origin));
  for (const std::string& origin : spec.idempotent_origins.value)
    all.insert(fingerprint("idempotent", origin));
  return all;
}

void Withdrawals::note(const GuestSpec* before, const cluster::GuestRecord& after) {
  const GuestSpec& spec = after.spec;
  if (!before && !after.assignment.fresh) {  // Its settings are from disks, and not its tenant.
    unchecked_.insert(spec.name);
    return;
  }
  note_change(before, spec);
  if (before && before->encrypted_secrets != spec.encrypted_secrets) {
    GuestSpec changed = *before;
    changed.secrets = spec.secrets;
    changed.encrypted_secrets = spec.encrypted_secrets;
    encrypted_changes_.emplace_back(*before, std::move(changed));
  }
}

void Withdrawals::note_encrypted_changes() {
  for (auto& [before, after] : std::exchange(encrypted_changes_, {})) {
    const Guest* guest = state_.find(after.id);
    if (!guest) continue;
    const Bytes& key = guest->record.spec.env_key.value;
    if (cluster::decrypt_env(before, key) && cluster::decrypt_env(after, key)) {
      note_change(&before, after);
    } else {
      encrypted_changes_.emplace_back(std::move(before), std::move(after));
    }
  }
}

void Withdrawals::note_change(const GuestSpec* before, const GuestSpec& spec) {
  const std::set<std::string> now = fingerprints_of(spec);
  const std::set<std::string> then = before ? fingerprints_of(*before) : std::set<std::string>();
  if (now == then) return;
  const std::string key = withdrawn_key(spec.tenant, spec.name);
  const auto last = lasting_.read<WithdrawnRecord>(key);
  WithdrawnRecord record = last;
  std::vector<std::string>& list = record.fingerprints;
  std::erase_if(list, [&](const auto& each) { return now.contains(each) != then.contains(each); });
  std::ranges::set_difference(then, now, std::back_inserter(list));
  if (list.size() > kMostOfName) list.erase(list.begin(), list.end() - kMostOfName);
  if (!lists_token(record, spec.caller_token_hash))
    record.caller_token_hash = spec.caller_token_hash;
  if (list == last.fingerprints &&
      (list.empty() || record.caller_token_hash == last.caller_token_hash))
    return;
  lasting_.write(key, record);
  const std::string prefix = withdrawn_key(spec.tenant, "");
  lasting_.prune(prefix, kMostBytesOfFormerNames, [&](const std::string& other) {
    const std::string name = other.substr(prefix.size());
    return !state_.find(name) && !state_.quarantined().contains(name);
  });
}

Outcome<> Withdrawals::bring_up_to_date(Deployment& deployment) {
  GuestSpec& spec = deployment.spec;
  left_out_.erase(withdrawn_key(spec.tenant, spec.name));
  if (spec.archive.value.restored_as == RestoredAs::kNothing) return {};
  if (const Guest* replaced = deployment.replaces ? state_.find(*deployment.replaces) : nullptr) {
    const GuestSpec& present = replaced->record.spec;
    spec.caller_token_hash = present.caller_token_hash;
    if (!spec.archive.value.is_continuation() && !cluster::is_env_encrypted(present))
      spec.secrets = present.secrets;
  }
  if (const std::optional<BackupSource>& file = deployment.file) {
    TERCET_TRY(
        apply(lasting_.read<WithdrawnRecord>(withdrawn_key(file->tenant, file->name)), deployment));
  }
  TERCET_TRY(
      apply(lasting_.read<WithdrawnRecord>(withdrawn_key(spec.tenant, spec.name)), deployment));
  if (!deployment.left_out.empty())
    left_out_[withdrawn_key(spec.tenant, spec.name)] = deployment.left_out;
  return {};
}

std::vector<std::string> Withdrawals::take_left_out(const GuestSpec& spec) {
  auto entry = left_out_.extract(withdrawn_key(spec.tenant, spec.name));
  return entry ? std::move(entry.mapped()) : std::vector<std::string>();
}

Outcome<> Withdrawals::apply(const WithdrawnRecord& record, Deployment& deployment) const {
  GuestSpec& spec = deployment.spec;
  // A full list may have dropped it.
  const bool may_be_withdrawn = lists_token(record, spec.caller_token_hash) ||
                                (deployment.file && record.fingerprints.size() >= kMostOfName &&
                                 spec.caller_token_hash != record.caller_token_hash);
  if (deployment.caller_token.empty() && may_be_withdrawn) {
    deployment.left_out.emplace_back(spec.caller_token_hash.empty()
                                         ? "access with no callers' token"
                                         : "its former callers' token");
    spec.caller_token_hash = record.caller_token_hash;
  }
  // All else changes by way of the log, and a continuation has that to its end.
  if (spec.archive.value.is_continuation()) return {};

  const std::optional<BackupSource>& file = deployment.file;
  const auto is_withdrawn = [&](const GuestSecret& secret) {
    return lists(record, fingerprint_of(secret)) &&
           !(file && file->given_secrets.contains(secret.label()));
  };
  std::vector<GuestSecret>& secrets = spec.secrets.value;
  if (const auto stale = std::ranges::find_if(secrets, is_withdrawn);
      file && stale != secrets.end()) {
    return refuse(Refusal::Kind::kInvalid,
                  "the {0} has been replaced or removed since that backup: give --{0}=FILE, or "
                  "--unset-{0}",
                  stale->label());
  }
  const auto leave_out_if = [&](bool goes, std::string what) {
    if (goes) deployment.left_out.push_back(std::move(what));
    return goes;
  };
  std::erase_if(secrets, [&](const GuestSecret& secret) {
    return leave_out_if(is_withdrawn(secret), "--" + secret.label());
  });
  std::erase_if(spec.allowed_calls, [&](const std::string& origin) {
    return leave_out_if(lists(record, fingerprint("origin", origin)), "--allow-call " + origin);
  });
  std::erase_if(spec.idempotent_origins.value, [&](const std::string& origin) {
    return leave_out_if(lists(record, fingerprint("idempotent", origin)),
                        "--idempotent-origin " + origin);
  });
  return {};
}

void Withdrawals::follow(const Store::Item& item) {
  if (item.key.starts_with(cluster::keys::kWithdrawn))
    unchecked_.insert(item.key.substr(item.key.rfind('/') + 1));
}

void Withdrawals::tick() {
  note_encrypted_changes();
  for (const std::string& name : std::exchange(unchecked_, {})) {
    const Guest* guest = state_.find(name);
    if (!guest) continue;
    const auto withdrawn = lasting_.read<WithdrawnRecord>(withdrawn_key(guest->tenant(), name));
    if (!lists_token(withdrawn, guest->record.spec.caller_token_hash)) continue;
    context_.log(fmt::format("{}: etcd had a withdrawn token, and is given the present one", name));
    cluster::GuestRecord record = guest->record;
    record.spec.caller_token_hash = withdrawn.caller_token_hash;
    std::optional<Upgrade>& upgrade = record.spec.upgrade;
    if (upgrade && lists_token(withdrawn, upgrade->to.caller_token_hash))
      upgrade->to.caller_token_hash = withdrawn.caller_token_hash;
    state_.revise(record, record.assignment);
  }
}

}  // namespace tercet::controller
