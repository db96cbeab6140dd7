#include "controller/main/admission.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "cluster/api/archive.h"
#include "cluster/api/names.h"
#include "cluster/api/token_text.h"
#include "cluster/membership/record_checks.h"
#include "common/base/compression.h"
#include "common/base/format_rules.h"
#include "common/base/json_members.h"
#include "common/model/caller_identity.h"
#include "common/model/shard_choice.h"
#include "common/spec/data_quota.h"
#include "controller/commands/host_name.h"
#include "controller/commands/shard_checks.h"
#include "controller/main/feed_admission.h"
#include "controller/main/module_check.h"
#include "controller/main/partner_admission.h"
#include "controller/recovery/restore_verdict.h"
#include "controller/state/quotas.h"
#include "controller/state/spec_size.h"
#include "guest/replica/state_export.h"
#include "node/core/credentials.h"
#include "platform/http/idempotent_origin.h"

namespace tercet::controller {
namespace {

Result<> choose_replicas(bool& asks_for_four, uint32_t replicas) {
  if (replicas != kSeats && replicas != kMostSeats)
    return fail("--replicas must be {} or {}", kSeats, kMostSeats);
  asks_for_four = replicas == kMostSeats;
  return {};
}

// Parsed JSON takes dozens of bytes for each value, and a module's base64 has none of these marks.
Result<json::Value> parse_sparse(ByteView body) {
  constexpr ptrdiff_t kMaxValues = 30'000;
  const auto begins_value = [](char mark) { return mark == ',' || mark == '[' || mark == '{'; };
  if (std::ranges::count_if(body, begins_value) > kMaxValues)
    return fail("its settings are too long");
  return json::parse_value(body);
}

size_t text_in(const json::Value& value) {
  size_t size = 0;
  if (const auto* text = std::get_if<std::string>(&value.held)) size = text->size();
  if (const auto* array = std::get_if<json::Array>(&value.held)) {
    for (const json::Value& item : *array) size += text_in(item);
  }
  if (const auto* object = std::get_if<json::Object>(&value.held)) {
    for (const auto& [name, member] : *object) size += name.size() + text_in(member);
  }
  return size;
}

// Whatever is not the module goes on to the loop, and may be repeated in a refusal.
Result<> check_settings_are_short(const json::Value& value) {
  constexpr size_t kMaxSettings = 128 << 10;
  const json::Value* module = value.find("wasm");
  if (text_in(value) - (module ? text_in(*module) : 0) <= kMaxSettings) return {};
  return fail("its settings are too long: shorten --env, or give fewer certificates");
}

// A DeployRequest cannot tell an empty token from none.
Result<> check_token_is_not_empty(const json::Value& value) {
  const json::Value* token = value.find("caller_token");
  const auto* text = token ? std::get_if<std::string>(&token->held) : nullptr;
  if (!text || !text->empty()) return {};
  return fail("caller_token is empty: give a token, or leave it out");
}

// A restore brings the hashes as text, and anybody can write a backup.
Result<> check_token_hashes(const GuestSpec& spec) {
  const auto is_hash = [](ByteView text) {
    return text.size() == kClosedToCallers.size() &&
           text.find_first_not_of("0123456789abcdef") == ByteView::npos;
  };
  if (std::ranges::all_of(caller_token_hashes(spec), is_hash)) return {};
  return fail("caller_token_hash must be one or two SHA-256s in hex: give --caller-token instead");
}

// The members of all `parts` are in one object.
template <class... Parts>
Result<> parse_upload(ByteView body, Parts&... parts) {
  return parse_sparse(body).and_then([&](const json::Value& value) {
    Result<> read = check_settings_are_short(value);
    if (read && (std::same_as<Parts, api::DeployRequest> || ...))
      read = check_token_is_not_empty(value);
    return read.and_then([&] { return json::read_strictly(value, parts...); });
  });
}

// A tenant who could choose its hosts, or loosen its timing, could watch its neighbours.
Result<> check_tenant_may(const api::DeployRequest& asked, const Applicant& applicant) {
  const api::DeployRequest usual;
  const std::pair<const char*, bool> privileges[] = {
      {"deploy for another tenant", !asked.tenant.empty() && asked.tenant != *applicant.tenant},
      {"choose hosts", !asked.on.empty()},
      {"choose a gateway", !asked.gateway.empty()},
      {"change the timing", asked.timing != usual.timing || asked.changes_anything()},
      {"release outputs at once, which has no bound on its leak", asked.release != usual.release},
  };
  for (const auto& [what, wanted] : privileges) {
    if (wanted) return fail("only the cluster's operator may {}: ask them to deploy it", what);
  }
  if (asked.host_name.empty()) return {};
  return check_tenant_has(asked.host_name, *applicant.tenant, applicant.rules.tenant_domains);
}

template <class Rule>
Result<> choose(Rule& rule, const std::string& name, const std::vector<std::string>& names) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) return fail("\"{}\" is not one of {}", name, fmt::join(names, ", "));
  rule = static_cast<Rule>(found - names.begin());
  return {};
}

Result<> convert(Duration& duration, const char* name, double milliseconds) {
  if (milliseconds < 0 || milliseconds > to_milliseconds(24h * 3650)) {
    return fail("{} must be from zero to ten years", name);
  }
  duration = from_milliseconds(milliseconds);
  return {};
}

Result<Bytes> module_in(const api::ModuleUpload& upload) {
  Bytes file;
  if (!absl::Base64Unescape(upload.wasm, &file)) return fail("wasm: expected base64");
  if (!is_compressed(file)) return file;
  return decompress(file, kMaxModuleSize).or_else([](const Error&) -> Result<Bytes> {
    return fail("wasm: it is damaged, or larger than the limit of {} MiB", kMaxModuleSize >> 20);
  });
}

Result<Deployment> prepare(const api::DeployRequest& asked, const api::ModuleUpload& module,
                           const Timing& usual) {
  Result<GuestSpec> spec = make_spec(asked, usual);
  TERCET_TRY(spec);
  Deployment deployment{.spec = std::move(*spec)};
  for (const std::string& host : asked.on) deployment.on.push_back({host});
  if (!asked.gateway.empty()) deployment.gateway = GatewayId{asked.gateway};

  Result<Bytes> wasm = module_in(module);
  TERCET_TRY(wasm);
  deployment.wasm = std::move(*wasm);
  return deployment;
}

// A backup of a few megabytes unpacks to all that its guest's limits allow. The deployer checks the
// whole quota, but only after that.
Outcome<> check_may_unpack(const GuestSpec& spec, const Applicant& applicant) {
  for (const auto& [kind, most, used] : applicant.quota) {
    if (kind->scope != QuotaKind::Scope::kEachGuest || kind->amount(spec) <= most) continue;
    return over_quota(spec.tenant, *kind, kind->amount(spec), most);
  }
  return {};
}

// A tenant who could call any address could time the hosts. It may keep what it has already.
Outcome<> limit_tenants_calls(auto& next, const std::vector<std::string>& allowed_now,
                              const Applicant& applicant) {
  if (!applicant.tenant) return {};
  const Result<> allowed = allow_for_tenant(next.allowed_calls, allowed_now,
                                            applicant.rules.tenant_calls, next.calls.value);
  if (!allowed) return refuse(Refusal::Kind::kForbidden, "{}", allowed.error().message);
  return {};
}

Result<Revision> make_revision(const api::UpgradeRequest& asked, const GuestSpec& guest) {
  TERCET_TRY(check_size_of_settings({.env = asked.env}));
  Revision next = revision_of(guest);
  const auto name_of = [](std::string_view variable) {
    return variable.substr(0, variable.find('='));
  };
  if (std::ranges::count(asked.unset_env, api::kUnsetAll) > 0) next.env.clear();
  for (const auto* changed : {&asked.unset_env, &asked.env}) {
    for (const std::string& variable : *changed) {
      std::erase_if(next.env, [&](const auto& old) { return name_of(old) == name_of(variable); });
    }
  }
  next.env.insert(next.env.end(), asked.env.begin(), asked.env.end());
  // A manifest names every variable each time, and their order alone must not restart a program.
  if (std::ranges::is_permutation(next.env, guest.env)) next.env = guest.env;
  next.mips = asked.mips.value_or(next.mips);
  next.memory_mib = asked.memory_mib.value_or(next.memory_mib);
  next.data_mib = asked.data_mib.value_or(next.data_mib);
  if (keeps_data_on_disk(guest.data_mib) && next.data_mib < guest.data_mib) {
    return fail("a data-mib of over {} cannot be lowered, since its hosts' files do not shrink",
                kMaxDataMibInMemory);
  }
  next.rate_limit = asked.rate_limit.value_or(next.rate_limit);
  next.bandwidth_mib = asked.bandwidth_mib.value_or(next.bandwidth_mib);
  next.key_limit = asked.key_limit.value_or(next.key_limit);
  next.key_history = asked.key_history.value_or(next.key_history);
  next.allowed_calls = asked.allowed_calls.value_or(next.allowed_calls);
  next.restart_on_crash = asked.restart_on_crash.value_or(next.restart_on_crash);
  if (asked.replicas)
    TERCET_TRY(choose_replicas(next.asks_for_four_replicas.value, *asked.replicas));
  next.listen = asked.listen.value_or(next.listen);
  if (asked.key_lifetime_s) {
    TERCET_TRY(convert(next.key_lifetime, "the keys' lifetime", *asked.key_lifetime_s * 1000));
  }
  if (asked.no_caller_token) {
    if (!asked.caller_token.value_or("").empty())
      return fail("give caller_token or no_caller_token, not both");
    next.caller_token_hash.clear();
  } else if (asked.caller_token) {
    const Result<std::string> token = api::clean_token("caller_token", *asked.caller_token);
    if (!token) return fail("{}. no_caller_token lets anyone call", token.error().message);
    // An upgrade neither ends an overlap nor opens a guest that is closed.
    const std::string hash = node::hash_token(*token);
    if (std::ranges::count(caller_token_hashes(guest), hash) == 0 &&
        guest.caller_token_hash != kClosedToCallers) {
      next.caller_token_hash = hash;
    }
  }
  if (next.caller_token_hash != guest.caller_token_hash)
    return fail("an upgrade does not change the callers' token: use `tercet caller-token`");
  if (asked.credential_headers || asked.ignored_headers || asked.key_scope) {
    const KeyHeaders now = key_headers_of(guest);
    next.key_headers.value = {asked.credential_headers.value_or(now.compared),
                              asked.ignored_headers.value_or(now.ignored),
                              asked.key_scope.value_or(now.scope)};
  }
  TERCET_TRY(check_key_headers(revised(guest, next), key_headers_of(guest).scope));
  TERCET_TRY(change_partners(asked.partners, next));
  std::vector<std::string>& idempotent = next.idempotent_origins.value;
  idempotent =
      asked.idempotent_origins.value_or(http::still_allowed(idempotent, next.allowed_calls));
  TERCET_TRY(check_size_of_settings(revised(guest, next)));
  TERCET_TRY(http::check_idempotent_origins(idempotent, next.allowed_calls));
  return next;
}

Result<UpgradeTerms> make_terms(const api::UpgradeRequest& asked, bool has_new_module) {
  UpgradeTerms terms{.keeps_running = !has_new_module && asked.names_a_setting(),
                     .discards_memory = asked.discard_memory};
  TERCET_TRY(choose(terms.done_at, asked.done_at, api::kDoneAt));
  if (!asked.time_limit_s) return terms;
  constexpr int kMostSeconds = UpgradeTerms::kLongestTimeLimit / 1s;
  if (*asked.time_limit_s < 1 || *asked.time_limit_s > kMostSeconds)
    return fail("an upgrade's time limit must be from 1 to {} s", kMostSeconds);
  terms.time_limit = from_milliseconds(*asked.time_limit_s * 1000);
  return terms;
}

// Only the file of `tercet stop --backup` lacks nothing, and earlier formats had no such files.
void mark_as_restored(Deployment& deployment, Format written_in, bool continues) {
  ArchiveSettings& settings = deployment.spec.archive.value;
  deployment.least_format = written_in;
  deployment.spec.format = std::max(written_in, kOldestFormat);  // That of its trial.
  const RestoreVerdict verdict =
      judge_restore({.reaches_head = continues && format_rules::has_archive(written_in),
                     .has_every_reply = true,
                     .is_chosen_moment = true,
                     .may_call = !deployment.spec.allowed_calls.empty()});
  settings.restored_as =
      verdict.kind == RestoreVerdict::Kind::kFork ? RestoredAs::kFork : RestoredAs::kMove;
  settings.hold = verdict.hold;
}

}  // namespace

Result<GuestSpec> make_spec(const api::DeployRequest& asked, const Timing& usual) {
  Result<Timing> timing = paced(usual, asked);
  TERCET_TRY(timing);
  timing->deadline_is_fixed = asked.deadline_ms.has_value();
  GuestSpec spec{.name = asked.name,
                 .tenant = asked.tenant,
                 .env = asked.env,
                 .timing = *timing,
                 .mips = asked.mips,
                 .memory_mib = asked.memory_mib,
                 .data_mib = asked.data_mib,
                 .data_path = asked.data_path,
                 .rate_limit = asked.rate_limit,
                 .bandwidth_mib = asked.bandwidth_mib,
                 .key_limit = asked.key_limit,
                 .key_history = asked.key_history,
                 .allowed_calls = asked.allowed_calls,
                 .credential_headers = asked.credential_headers,
                 .ignored_headers = asked.ignored_headers,
                 .host_name = asked.host_name,
                 .restart_on_crash = asked.restart_on_crash,
                 .listen = asked.listen,
                 .machine_code = {asked.machine_code},
                 .protect = asked.protect};
  TERCET_TRY(convert(spec.archive.value.retention, "the retention", asked.retention_hours * 3.6e6));
  TERCET_TRY(choose(spec.archive.value.holds_replies, asked.archive, api::kArchiveModes));
  TERCET_TRY(choose(spec.timing.rule, asked.timing, api::kTimingRules));
  TERCET_TRY(choose(spec.timing.release,
                    asked.release == api::kOldNameOfAtOnce ? api::kReleaseRules[0] : asked.release,
                    api::kReleaseRules));
  TERCET_TRY(convert(spec.key_lifetime, "the keys' lifetime", asked.key_lifetime_s * 1000));
  TERCET_TRY(change_partners(asked.partners, spec));
  spec.idempotent_origins = {asked.idempotent_origins};
  TERCET_TRY(check_size_of_settings(spec));
  TERCET_TRY(http::check_idempotent_origins(asked.idempotent_origins, asked.allowed_calls));
  TERCET_TRY(choose_replicas(spec.asks_for_four_replicas.value, asked.replicas));
  spec.shard = {asked.shard};
  if (!asked.caller_token.empty()) {
    const Result<std::string> token = api::clean_token("caller_token", asked.caller_token);
    TERCET_TRY(token);
    spec.caller_token_hash = node::hash_token(*token);
  }
  if (!asked.key_scope.empty())
    spec.key_headers.value = {asked.credential_headers, asked.ignored_headers, asked.key_scope};
  return spec;
}

Result<Timing> paced(Timing timing, const api::Pacing& pacing) {
  if (pacing.tick_ms) TERCET_TRY(convert(timing.tick, "the tick", *pacing.tick_ms));
  if (pacing.delay_ms) TERCET_TRY(convert(timing.delay, "the delay", *pacing.delay_ms));
  if (pacing.grace_ms) TERCET_TRY(convert(timing.grace, "the grace", *pacing.grace_ms));
  if (pacing.deadline_ms) TERCET_TRY(convert(timing.deadline, "the deadline", *pacing.deadline_ms));
  timing.slip_burst = pacing.slip_burst.value_or(timing.slip_burst);
  if (pacing.slip_refill_ms) {
    TERCET_TRY(convert(timing.slip_refill, "the refill of slips", *pacing.slip_refill_ms));
  }
  TERCET_TRY(cluster::check_timing(timing));
  if (timing.grace < 2 * timing.tick) {
    return fail(
        "with a grace under two ticks no seat could propose in advance, and every reply would be a "
        "tick late: give --grace {}ms or more",
        to_milliseconds(2 * timing.tick));
  }
  return timing;
}

Outcome<Deployment> admit(ByteView body, const Applicant& applicant,
                          std::shared_ptr<const Bytes> origin) {
  using Kind = Refusal::Kind;
  api::DeployRequest asked;
  api::ModuleUpload module;
  api::Provenance provenance;
  const Result<> read =
      origin ? parse_upload(body, asked, module, provenance) : parse_upload(body, asked, module);
  if (!read) return refuse(Kind::kInvalid, "{}", read.error().message);

  if (applicant.tenant) {
    if (const Result<> allowed = check_tenant_may(asked, applicant); !allowed) {
      return refuse(Kind::kForbidden, "{}", allowed.error().message);
    }
    asked.tenant = *applicant.tenant;
  } else if (asked.tenant.empty()) {
    asked.tenant = provenance.former_tenant;
  }
  Result<Deployment> deployment = prepare(asked, module, applicant.rules.timing);
  if (!deployment) return refuse(Kind::kInvalid, "{}", deployment.error().message);
  if (asked.caller_token.empty()) deployment->spec.caller_token_hash = provenance.caller_token_hash;
  if (asked.shard && !origin) {
    if (!asked.caller_token.empty())
      return refuse(Kind::kInvalid, "a new shard is closed: set its token once all shards serve");
    deployment->spec.caller_token_hash = token_hash_until_opened(*asked.shard);
  }
  if (const Result<> valid = check_token_hashes(deployment->spec); !valid)
    return refuse(Kind::kInvalid, "{}", valid.error().message);
  if (origin) {
    deployment->file = {applicant.tenant.value_or(provenance.former_tenant), provenance.former_name,
                        provenance.salvaged};
    for (const GuestSecret& given : deployment->spec.secrets.value)
      deployment->file->given_secrets.insert(given.label());
    const Result<> restored =
        restore_partners(provenance, asked.partners, applicant.rules.seal_key, deployment->spec);
    if (!restored) return refuse(Kind::kInvalid, "{}", restored.error().message);
  }
  TERCET_TRY(limit_tenants_calls(deployment->spec, {}, applicant));
  deployment->origin = origin;
  if (origin) mark_as_restored(*deployment, replica::format_of_export(*origin), asked.continues);
  if (provenance.doubt_left_s) {
    constexpr double kMostSeconds = 24h * 3650 / 1s;
    deployment->doubt_left =
        from_milliseconds(1000 * std::clamp(*provenance.doubt_left_s, -kMostSeconds, kMostSeconds));
  }
  if (const Result<> valid = check_shard(deployment->spec); !valid)
    return refuse(Kind::kInvalid, "{}", valid.error().message);
  if (const Result<> valid = check_key_headers(deployment->spec); !valid)
    return refuse(Kind::kInvalid, "{}", valid.error().message);
  TERCET_TRY(check_may_unpack(deployment->spec, applicant));
  const Outcome<CheckedModule> checked =
      check_module(deployment->wasm, deployment->spec, origin ? ByteView(*origin) : "");
  TERCET_TRY(checked);
  deployment->spec.program_size = checked->program_size;
  deployment->least_format = std::max({deployment->least_format, checked->least_format,
                                       least_format_for_feed(deployment->spec.calls.value)});
  if (asked.shard) deployment->least_format = std::max(deployment->least_format, Format::kSixth);
  deployment->spec.inherited_key_seed = {to_hex(checked->key_seed)};
  deployment->caller_token = api::clean_token({}, asked.caller_token).value_or("");
  return std::move(*deployment);
}

Outcome<UpgradeOrder> admit_upgrade(ByteView body, const Applicant& applicant,
                                    const GuestSpec& guest,
                                    const std::vector<uint64_t>& past_orders) {
  using Kind = Refusal::Kind;
  constexpr size_t kLongestId = 64;
  api::UpgradeRequest asked;
  api::ModuleUpload module;
  Result<Revision> next =
      parse_upload(body, asked, module).and_then([&] { return make_revision(asked, guest); });
  if (!next) return refuse(Kind::kInvalid, "{}", next.error().message);
  if (asked.id.size() > kLongestId)
    return refuse(Kind::kInvalid, "id: {} bytes at most", kLongestId);
  TERCET_TRY(limit_tenants_calls(*next, guest.allowed_calls, applicant));
  std::vector<std::string> labels;
  std::ranges::transform(guest.secrets.value, std::back_inserter(labels), &GuestSecret::label);
  const Result<> held = check_unset_are_held(asked.partners, labels, next->allowed_calls);
  const bool is_repeat =
      !asked.id.empty() && std::ranges::count(past_orders, checksum(asked.id)) > 0;
  if (!held && !is_repeat) return refuse(Kind::kInvalid, "{}", held.error().message);

  Result<Bytes> wasm = module_in(module);
  if (!wasm) return refuse(Kind::kInvalid, "{}", wasm.error().message);
  const Result<UpgradeTerms> terms =
      make_terms(asked, !wasm->empty() && to_hex(sha256(*wasm)) != guest.module);
  if (!terms) return refuse(Kind::kInvalid, "{}", terms.error().message);
  UpgradeOrder order{asked.id.empty() ? node::draw_token() : asked.id, guest, {*next, asked.force}};
  order.upgrade.terms = {*terms};
  order.wasm = std::move(*wasm);
  order.least_format = least_format_for_feed(next->calls.value);
  // The module that it has was tried when it came. The replicas find out whether it still fits.
  if (order.wasm.empty()) return order;
  GuestSpec alone = revised(guest, *next);
  alone.format = std::max(alone.format, kOldestFormat);
  alone.first_revision.reset();
  alone.origin.clear();
  const Outcome<CheckedModule> checked = check_module(order.wasm, alone);
  TERCET_TRY(checked);
  order.upgrade.to.program_size = checked->program_size;
  order.least_format = std::max(order.least_format, checked->least_format);
  return order;
}

}  // namespace tercet::controller
