#include "controller/past/withdrawals.h"

#include <algorithm>

#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/model/shard_choice.h"

namespace tercet::controller {
namespace {

using cluster::SettingPrint;
using cluster::WithdrawnRecord;

// For each tenant, of the names that no guest has now.
constexpr size_t kMostBytesOfFormerNames = 256 << 10;

std::string withdrawn_key(const Tenant& tenant, const std::string& name) {
  return fmt::format("{}{}/{}", cluster::keys::kWithdrawn, tenant, name);
}

SettingPrint print_of_setting(ByteView slot, ByteView value) {
  return {static_cast<uint32_t>(checksum(sha256(slot))), checksum(sha256(encode(slot, value)))};
}

SettingPrint print_of_token(ByteView hash) { return print_of_setting("token", hash); }
SettingPrint print_of_origin(const std::string& option, const std::string& origin) {
  return print_of_setting(option + origin, "");
}

// It has the form of a setting, so that it is merged and packed like one, by the last release too.
// Its slot says which bearer of the old name moved: all states of one guest have one key seed.
SettingPrint pointer_to(const std::string& name, const GuestSpec& restored) {
  return {print_of_setting("moved " + restored.inherited_key_seed.value, "").slot,
          cluster::past_key_of(name)};
}

constexpr const char* kAllowCall = "--allow-call ";
constexpr const char* kIdempotentOrigin = "--idempotent-origin ";

// To be open to all is a grant too. To be closed is none, and so is never taken back.
bool lists_token(const WithdrawnRecord& record, const std::string& hash) {
  return hash != kClosedToCallers && record.has_withdrawn(print_of_token(hash));
}

// Under another seal key, as in a new site, no print of a secret matches. A state is then known to
// have the present secret only if it is later than every withdrawal of that name.
bool may_be_replaced(const WithdrawnRecord& record, const SettingPrint& secret, WallTime state) {
  const auto is_later = [&](const WithdrawnRecord::KnownSetting& known) {
    return known.is_withdrawn && known.print.slot == secret.slot &&
           std::cmp_greater(known.version, state.time_since_epoch() / 1ms);
  };
  return !record.find(secret) && std::ranges::any_of(record.settings, is_later);
}

// What takes a withdrawn token's place. Only the very guest that was opened to all is left open.
std::string present_token(const WithdrawnRecord& record, GuestId guest) {
  const WithdrawnRecord::LastToken& last = record.token;
  const bool is_in_doubt = lists_token(record, last.hash) || last.version == 0 ||
                           (last.hash.empty() && last.guest != guest);
  return is_in_doubt ? std::string(kClosedToCallers) : last.hash;
}

}  // namespace

Withdrawals::Withdrawals(const cluster::Context& context, const cluster::Mirror& mirror,
                         ClusterState& state, Register& records, Past& past,
                         const Successions& successions)
    : context_(context), state_(state), register_(records), past_(past), successions_(successions) {
  for (const auto& [id, guest] : state.guests()) {
    catch_up(mirror, guest.record.spec);
    unchecked_.insert(guest.name());
  }
  state.on_new_settings(std::bind_front(&Withdrawals::note, this));
  state.on_removal(std::bind_front(&Withdrawals::note_stop, this));
}

// A damaged record counts as an empty one.
WithdrawnRecord Withdrawals::read_own_key(const std::string& key) const {
  const Bytes value = register_.get(key).value.value_or("");
  return decode<WithdrawnRecord>(ByteView(value)).value_or(WithdrawnRecord{});
}

// Its own key may have been written before this leader had the pages, so neither replaces the
// other.
WithdrawnRecord Withdrawals::read(const Tenant& tenant, const std::string& name) const {
  WithdrawnRecord record = read_own_key(withdrawn_key(tenant, name));
  merge_packed(tenant, cluster::past_key_of(name), record);
  return record;
}

void Withdrawals::merge_packed(const Tenant& tenant, uint64_t key, WithdrawnRecord& record) const {
  if (const auto packed = past_.settings().find(tenant, key))
    record.merge(WithdrawnRecord::from_prints(packed->entry.value));
  if (const auto packed = past_.withdrawals().find(tenant, key))
    record.merge(
        decode<WithdrawnRecord>(ByteView(packed->entry.value)).value_or(WithdrawnRecord{}));
}

// In the order of the moves.
std::vector<WithdrawnRecord> Withdrawals::read_later_names(const Tenant& tenant,
                                                           const std::string& name,
                                                           const GuestSpec& restored) const {
  const SettingPrint own = pointer_to(name, restored);
  std::vector<uint64_t> found{own.value};
  const auto note_pointers = [&](const WithdrawnRecord& record) {
    for (auto each = record.settings.rbegin(); each != record.settings.rend(); ++each) {
      if (each->print.slot == own.slot && std::ranges::count(found, each->print.value) == 0)
        found.push_back(each->print.value);
    }
  };
  note_pointers(read(tenant, name));
  if (found.size() == 1) return {};

  std::map<uint64_t, std::string> own_keys;
  for (const auto& [key, value] : register_.under(withdrawn_key(tenant, "")))
    own_keys[cluster::past_key_of(cluster::keys::last_part_of(key))] = key;
  std::vector<WithdrawnRecord> records;
  while (records.size() + 1 < found.size()) {
    const uint64_t key = found[records.size() + 1];
    WithdrawnRecord& record = records.emplace_back();
    if (own_keys.contains(key)) record = read_own_key(own_keys.at(key));
    merge_packed(tenant, key, record);
    note_pointers(record);
  }
  return records;
}

// A secret may be easy to guess, and etcd must not show what it was.
SettingPrint Withdrawals::print_of(const GuestSecret& secret) const {
  return print_of_setting(secret.label(),
                          keyed_hash(keyed_hash(context_.seal_key, "withdrawn"), secret.value));
}

Withdrawals::Prints Withdrawals::prints_of(const GuestSpec& spec) const {
  Prints all{print_of_token(spec.caller_token_hash)};
  for (const GuestSecret& secret : spec.secrets.value) all.insert(print_of(secret));
  for (const std::string& origin : spec.allowed_calls)
    all.insert(print_of_origin(kAllowCall, origin));
  for (const std::string& origin : spec.idempotent_origins.value)
    all.insert(print_of_origin(kIdempotentOrigin, origin));
  return all;
}

// Noting changes.

// In the midst of a roll, a leader of an earlier release may have changed the token.
void Withdrawals::catch_up(const cluster::Mirror& mirror, const GuestSpec& spec) {
  const Store::Item stored = mirror.get(withdrawn_key(spec.tenant, spec.name));
  if (!stored.value || stored.value != register_.get(stored.key).value) return;
  const WithdrawnRecord::LastToken last = read(spec.tenant, spec.name).token;
  if (last.version == 0 || last.is_certain || last.hash == spec.caller_token_hash ||
      mirror.get(cluster::keys::kSpecs + spec.name).modified <= stored.modified)
    return;
  register_.begin_step();
  write(spec, {print_of_token(last.hash)}, {print_of_token(spec.caller_token_hash)});
}

void Withdrawals::note(const GuestSpec* before, const cluster::GuestRecord& after) {
  const GuestSpec& spec = after.spec;
  if (!before && after.assignment.fresh) {
    note_move(spec);
    return note_start(spec, spec.name);
  }
  if (!before) {  // Its settings are from disks, and not from its tenant.
    unchecked_.insert(spec.name);
    return;
  }
  note_change(*before, spec);
  if (is_unopened_shard(*before) && !is_unopened_shard(spec)) note_start(spec, spec.name);
  if (before->encrypted_secrets != spec.encrypted_secrets) {
    GuestSpec changed = *before;
    changed.secrets = spec.secrets;
    changed.encrypted_secrets = spec.encrypted_secrets;
    encrypted_changes_.emplace_back(*before, std::move(changed));
  }
}

// It replaces the token and the secrets that an earlier guest of that name had in their place. What
// it merely lacks is not withdrawn. A new shard has no token before it is opened.
void Withdrawals::note_start(const GuestSpec& spec, const std::string& earlier_name) {
  Prints own = prints_of(spec), lost;
  if (is_unopened_shard(spec)) own.erase(print_of_token(spec.caller_token_hash));
  const WithdrawnRecord record = read(spec.tenant, earlier_name);
  if (record.settings.empty()) return;
  std::set<uint32_t> slots;
  for (const SettingPrint& print : own) {
    if (print != print_of_token("") && print != print_of_token(kClosedToCallers))
      slots.insert(print.slot);
  }
  for (const auto& [version, is_withdrawn, print] : record.settings) {
    if (slots.contains(print.slot) && !own.contains(print)) lost.insert(print);
  }
  write(spec, lost, own);
}

// Only the first guest to use a final backup is that guest's successor. Others are copies.
void Withdrawals::note_move(const GuestSpec& spec) {
  const auto former = former_names_.extract(spec.name);
  const auto stopped = former ? successions_.find_by_final_state(spec.origin) : std::nullopt;
  if (!stopped) return;
  const std::string successor = successions_.find(*stopped)->final_backup->successor;
  if (!successor.empty() && successor != spec.name) return;
  write({.name = former.mapped(), .tenant = spec.tenant}, {}, {pointer_to(spec.name, spec)});
  note_unpacked(withdrawn_key(spec.tenant, former.mapped()));
  note_start(spec, former.mapped());
}

// With no version, since nobody has said that these are to be in force again.
void Withdrawals::note_stop(const cluster::GuestRecord& guest) {
  const GuestSpec& spec = guest.spec;
  WithdrawnRecord news;
  if (!spec.caller_token_hash.empty())
    news.settings.push_back({.print = print_of_token(spec.caller_token_hash)});
  for (const GuestSecret& secret : spec.secrets.value)
    news.settings.push_back({.print = print_of(secret)});
  if (!news.settings.empty()) add(spec, news);
  note_unpacked(withdrawn_key(spec.tenant, spec.name));
}

void Withdrawals::note_encrypted_changes() {
  for (auto& [before, after] : std::exchange(encrypted_changes_, {})) {
    const Guest* guest = state_.find(after.id);
    if (!guest) continue;
    const Bytes& key = guest->record.spec.env_key.value;
    if (cluster::decrypt_env(before, key) && cluster::decrypt_env(after, key)) {
      note_change(before, after);
    } else {
      encrypted_changes_.emplace_back(std::move(before), std::move(after));
    }
  }
}

void Withdrawals::note_change(const GuestSpec& before, const GuestSpec& spec) {
  const Prints then = prints_of(before), now = prints_of(spec);
  if (now == then) return;
  Prints lost, gained;
  std::ranges::set_difference(then, now, std::inserter(lost, lost.end()));
  std::ranges::set_difference(now, then, std::inserter(gained, gained.end()));
  write(spec, lost, gained);
  if (spec.shard.value && !lost.empty()) withdraw_from_missing_shards(spec, lost, gained);
}

// A command changes a service shard by shard, and cannot reach one that is stopped or lost. Of what
// is new, that one gains only a token to take the withdrawn one's place.
void Withdrawals::withdraw_from_missing_shards(const GuestSpec& spec, const Prints& lost,
                                               const Prints& gained) {
  Prints token;
  if (const SettingPrint print = print_of_token(spec.caller_token_hash);
      gained.contains(print) && !spec.caller_token_hash.empty())
    token.insert(print);
  const Shard& shard = *spec.shard.value;
  GuestSpec missing = spec;
  for (uint32_t number = 0; number < shard.count; ++number) {
    missing.name = Shard::name_of(shard.service, number);
    if (state_.find(missing.name)) continue;
    write(missing, lost, token);
    note_unpacked(withdrawn_key(missing.tenant, missing.name));
  }
}

// What the record says already keeps its version, so that a later word on it still counts.
void Withdrawals::write(const GuestSpec& spec, const Prints& lost, const Prints& gained) {
  const WithdrawnRecord record = read(spec.tenant, spec.name);
  const uint64_t version = std::max<uint64_t>(record.newest_version() + 1,
                                              context_.loop.wall_time().time_since_epoch() / 1ms);
  WithdrawnRecord news;
  for (const bool is_withdrawn : {true, false}) {
    for (const SettingPrint& print : is_withdrawn ? lost : gained) {
      if (const auto* known = record.find(print); !known || known->is_withdrawn != is_withdrawn)
        news.settings.push_back({version, is_withdrawn, print});
    }
  }
  const std::string& hash = spec.caller_token_hash;
  if (gained.contains(print_of_token(hash)) && (hash != record.token.hash || hash.empty()))
    news.token = {version, hash, spec.id, /*is_certain=*/true};
  add(spec, news);
}

void Withdrawals::add(const GuestSpec& spec, const WithdrawnRecord& news) {
  const std::string key = withdrawn_key(spec.tenant, spec.name);
  WithdrawnRecord record = read(spec.tenant, spec.name);
  record.merge(news);
  if (const Bytes value = encode(record); value != register_.get(key).value)
    register_.put(key, value);
  delete_packed(spec.tenant, spec.name);
  if (!format_rules::has_register(state_.format())) prune_in_format_5(spec);
}

// A few at a time, since they join the transaction of that guest's change.
void Withdrawals::prune_in_format_5(const GuestSpec& spec) {
  constexpr size_t kMostAtOnce = 8;
  const std::string prefix = withdrawn_key(spec.tenant, "");
  std::vector<std::string> former;
  size_t bytes = 0;
  for (const auto& [key, value] : register_.under(prefix)) {
    const std::string name = key.substr(prefix.size());
    if (name == spec.name || is_in_use(name)) continue;
    former.push_back(name);
    bytes += value.size();
  }
  if (bytes <= kMostBytesOfFormerNames) return;
  std::set<std::pair<uint64_t, std::string>> by_age;
  for (const std::string& name : former)
    by_age.emplace(read(spec.tenant, name).newest_version(), name);
  for (size_t count = 0; count < kMostAtOnce && bytes > kMostBytesOfFormerNames; ++count) {
    const std::string key = prefix + by_age.extract(by_age.begin()).value().second;
    bytes -= register_.get(key).value->size();
    register_.put(key, std::nullopt);
  }
}

// Packing.

bool Withdrawals::is_in_use(const std::string& name) const {
  return state_.find(name) || state_.quarantined().contains(name);
}

void Withdrawals::note_unpacked(const std::string& key) {
  const std::string name = cluster::keys::last_part_of(key);
  if (!unpacked_ || is_in_use(name) || !register_.get(key).value) return;
  const size_t begin = cluster::keys::kWithdrawn.size();
  unpacked_->emplace(key.substr(begin, key.rfind('/') - begin), read_own_key(key).newest_version(),
                     name);
}

void Withdrawals::delete_packed(const Tenant& tenant, const std::string& name) {
  for (PastPages* pages : {&past_.settings(), &past_.withdrawals()})
    pages->replace(tenant, cluster::past_key_of(name), std::nullopt);
}

void Withdrawals::pack() {
  if (!format_rules::has_register(state_.format())) return;
  if (!unpacked_) {
    unpacked_.emplace();
    for (const auto& [key, value] : register_.under(cluster::keys::kWithdrawn)) note_unpacked(key);
  }
  for (size_t due = past_.count_due(unpacked_->size()); due > 0; --due) {
    const auto [tenant, version, name] = unpacked_->extract(unpacked_->begin()).value();
    if (!is_in_use(name) && register_.get(withdrawn_key(tenant, name)).value) pack(tenant, name);
  }
}

void Withdrawals::pack(const Tenant& tenant, const std::string& name) {
  const WithdrawnRecord record = read(tenant, name);
  const std::string own_key = withdrawn_key(tenant, name);
  const uint64_t key = cluster::past_key_of(name);
  register_.begin_step();
  register_.put(own_key, encode(record));  // In case a transaction ends between the next two.
  delete_packed(tenant, name);
  if (const std::optional<Bytes> prints = record.as_prints()) {
    past_.settings().add(tenant, {key, *prints});
  } else {
    past_.withdrawals().add(tenant, {key, encode(record)});
  }
  register_.put(own_key, std::nullopt);
  drop_old_pages(tenant);
}

// Settings that were never withdrawn go first. Of a withdrawal only the record counts, and not what
// its page adds to that.
void Withdrawals::drop_old_pages(const Tenant& tenant) {
  constexpr size_t kMostBytesBesideRecord = 8 + 3 + 8;  // Its key, its size, and a page's head.
  const auto of_records = [](const PastPages::Size& size) {
    return size.bytes - std::min(size.bytes, size.entries * kMostBytesBesideRecord);
  };
  PastPages &settings = past_.settings(), &withdrawals = past_.withdrawals();
  if (settings.size_of(tenant).bytes > 0 &&
      settings.size_without_oldest(tenant).bytes + of_records(withdrawals.size_of(tenant)) >=
          kMostBytesOfFormerNames) {
    settings.drop_oldest(tenant);
  }
  while (of_records(withdrawals.size_without_oldest(tenant)) >= kMostBytesOfFormerNames)
    withdrawals.drop_oldest(tenant);
}

// Overruling what has gone back.

Outcome<> Withdrawals::bring_up_to_date(Deployment& deployment) {
  GuestSpec& spec = deployment.spec;
  left_out_.erase(withdrawn_key(spec.tenant, spec.name));
  former_names_.erase(spec.name);
  if (spec.archive.value.restored_as == RestoredAs::kNothing) return {};
  if (const Guest* replaced = deployment.replaces ? state_.find(*deployment.replaces) : nullptr) {
    const GuestSpec& present = replaced->record.spec;
    spec.caller_token_hash = present.caller_token_hash;
    if (!spec.archive.value.is_continuation() && !cluster::is_env_encrypted(present))
      spec.secrets = present.secrets;
  }
  const std::optional<BackupSource>& file = deployment.file;
  const BackupSource source = file.value_or(BackupSource{spec.tenant, spec.name});
  const bool is_renamed = source.name != spec.name;
  // A guest that moves to another name has all its own changes, and no review to catch a refusal.
  const bool keeps_origins = spec.archive.value.restored_as == RestoredAs::kMove && is_renamed;
  TERCET_TRY(apply(read(source.tenant, source.name), deployment));
  // Only a fork can be of a guest that has moved, and one that replaces a guest has its
  // credentials.
  if (spec.archive.value.restored_as == RestoredAs::kFork && !deployment.replaces) {
    for (const WithdrawnRecord& later : read_later_names(source.tenant, source.name, spec))
      TERCET_TRY(apply(later, deployment));
  }
  if (file) TERCET_TRY(apply(read(spec.tenant, spec.name), deployment, keeps_origins));
  if (is_renamed && source.tenant == spec.tenant && !source.name.empty())
    former_names_[spec.name] = source.name;
  if (!deployment.left_out.empty())
    left_out_[withdrawn_key(spec.tenant, spec.name)] = deployment.left_out;
  return {};
}

std::vector<std::string> Withdrawals::take_left_out(const GuestSpec& spec) {
  auto entry = left_out_.extract(withdrawn_key(spec.tenant, spec.name));
  return entry ? std::move(entry.mapped()) : std::vector<std::string>();
}

Outcome<> Withdrawals::apply(const WithdrawnRecord& record, Deployment& deployment,
                             bool keeps_origins) const {
  GuestSpec& spec = deployment.spec;
  std::string& token = spec.caller_token_hash;
  const bool may_be_forgotten = deployment.file && record.is_full() && record.token.version != 0 &&
                                token != record.token.hash && token != kClosedToCallers;
  if (deployment.caller_token.empty() && (lists_token(record, token) || may_be_forgotten)) {
    std::string lost =
        token.empty() ? "access with no callers' token" : "its former callers' token";
    const bool is_known = record.token.is_certain || state_.find(record.token.guest);
    token = is_known ? present_token(record, GuestId{}) : kClosedToCallers;
    if (token == kClosedToCallers)
      lost += ". It is closed until `tercet caller-token` gives it one";
    if (std::ranges::count(deployment.left_out, lost) == 0)
      deployment.left_out.push_back(std::move(lost));
  }

  // All else changes by way of the log. But after a lost site even a continuation may lack its end.
  const std::optional<BackupSource>& file = deployment.file;
  const auto is_withdrawn = [&](const GuestSecret& secret) {
    if (deployment.as_of && may_be_replaced(record, print_of(secret), *deployment.as_of))
      return true;
    return record.has_withdrawn(print_of(secret)) &&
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
  if (keeps_origins) return {};
  const auto leave_out_origins = [&](const std::string& option, std::vector<std::string>& origins) {
    std::erase_if(origins, [&](const std::string& origin) {
      return leave_out_if(record.has_withdrawn(print_of_origin(option, origin)), option + origin);
    });
  };
  leave_out_origins(kAllowCall, spec.allowed_calls);
  leave_out_origins(kIdempotentOrigin, spec.idempotent_origins.value);
  return {};
}

void Withdrawals::follow(const std::string& key) {
  are_all_unchecked_ |= key.starts_with(cluster::keys::kPastWithdrawals);
  if (!key.starts_with(cluster::keys::kWithdrawn)) return;
  unchecked_.insert(cluster::keys::last_part_of(key));
  note_unpacked(key);
}

void Withdrawals::tick() {
  note_encrypted_changes();
  if (std::exchange(are_all_unchecked_, false)) {
    for (const auto& [name, id] : state_.names()) unchecked_.insert(name);
  }
  for (const std::string& name : std::exchange(unchecked_, {})) {
    const Guest* guest = state_.find(name);
    if (!guest) continue;
    const WithdrawnRecord withdrawn = read(guest->tenant(), name);
    if (!lists_token(withdrawn, guest->record.spec.caller_token_hash)) continue;
    context_.log(fmt::format("{}: etcd had a withdrawn token, and is given the present one", name));
    cluster::GuestRecord record = guest->record;
    record.spec.caller_token_hash = present_token(withdrawn, guest->id());
    std::optional<Upgrade>& upgrade = record.spec.upgrade;
    if (upgrade && lists_token(withdrawn, upgrade->to.caller_token_hash))
      upgrade->to.caller_token_hash = record.spec.caller_token_hash;
    state_.revise(record, record.assignment);
  }
}

}  // namespace tercet::controller
