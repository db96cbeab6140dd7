#include "controller/main/admission.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "cluster/api/names.h"
#include "common/base/json.h"
#include "controller/core/host_name.h"
#include "controller/core/spec_check.h"
#include "controller/main/module_check.h"
#include "node/core/credentials.h"
#include "platform/net/address.h"

namespace tercet::controller {
namespace {

// Parsed JSON takes dozens of bytes for each value, and a module's base64 has none of these marks.
Result<json::Value> parse_sparse(ByteView body) {
  constexpr ptrdiff_t kMaxValues = 30'000;
  const auto begins_value = [](char mark) { return mark == ',' || mark == '[' || mark == '{'; };
  if (std::ranges::count_if(body, begins_value) > kMaxValues)
    return fail("its settings are too long");
  return json::parse_value(body);
}

// A tenant who could choose its hosts, or loosen its timing, could watch its neighbours. One who
// could call any address could time the hosts themselves.
Result<> check_tenant_may(const api::DeployRequest& asked, const Applicant& applicant) {
  const api::DeployRequest usual;
  const std::pair<const char*, bool> privileges[] = {
      {"deploy for another tenant", !asked.tenant.empty() && asked.tenant != *applicant.tenant},
      {"choose hosts", !asked.on.empty()},
      {"choose a gateway", !asked.gateway.empty()},
      {"change the timing", asked.timing != usual.timing || asked.changes_anything()},
      {"release outputs at once, which has no bound on its leak", asked.release != usual.release},
      {"raise a limit above its default",
       asked.mips > usual.mips || asked.memory_mib > usual.memory_mib ||
           asked.data_mib > usual.data_mib || asked.rate_limit > usual.rate_limit ||
           asked.key_limit > usual.key_limit || asked.bandwidth_mib > usual.bandwidth_mib},
  };
  for (const auto& [what, wanted] : privileges) {
    if (wanted) return fail("only the cluster's operator may {}: ask them to deploy it", what);
  }
  for (const std::string& origin : asked.allowed_calls) {
    if (std::ranges::count(applicant.rules.tenant_calls, origin) == 0) {
      return fail("the operator must first allow calls to {}, with --tenant-call", origin);
    }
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

Result<GuestSpec> make_spec(const api::DeployRequest& asked, const Timing& usual) {
  const Result<Timing> timing = paced(usual, asked);
  TERCET_TRY(timing);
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
                 .allowed_calls = asked.allowed_calls,
                 .credential_headers = asked.credential_headers,
                 .ignored_headers = asked.ignored_headers,
                 .host_name = asked.host_name};
  TERCET_TRY(choose(spec.timing.rule, asked.timing, api::kTimingRules));
  TERCET_TRY(choose(spec.timing.release,
                    asked.release == api::kOldNameOfAtOnce ? api::kReleaseRules[0] : asked.release,
                    api::kReleaseRules));
  TERCET_TRY(convert(spec.key_lifetime, "the keys' lifetime", asked.key_lifetime_s * 1000));
  for (const std::string& origin : asked.allowed_calls) TERCET_TRY(net::parse_origin(origin));
  if (!asked.caller_token.empty()) spec.caller_token_hash = node::hash_token(asked.caller_token);
  return spec;
}

Result<Deployment> prepare(const api::DeployRequest& asked, const api::ModuleUpload& module,
                           const Timing& usual) {
  Result<GuestSpec> spec = make_spec(asked, usual);
  TERCET_TRY(spec);
  Deployment deployment{.spec = std::move(*spec)};
  for (const std::string& host : asked.on) deployment.on.push_back({host});
  if (!asked.gateway.empty()) deployment.gateway = GatewayId{asked.gateway};

  if (!absl::Base64Unescape(module.wasm, &deployment.wasm)) return fail("wasm: expected base64");
  return deployment;
}

}  // namespace

Result<Timing> paced(Timing timing, const api::Pacing& pacing) {
  if (pacing.tick_ms) TERCET_TRY(convert(timing.tick, "the tick", *pacing.tick_ms));
  if (pacing.delay_ms) TERCET_TRY(convert(timing.delay, "the delay", *pacing.delay_ms));
  if (pacing.grace_ms) TERCET_TRY(convert(timing.grace, "the grace", *pacing.grace_ms));
  if (pacing.deadline_ms) {
    TERCET_TRY(convert(timing.deadline, "the deadline", *pacing.deadline_ms));
  } else if (pacing.tick_ms || pacing.grace_ms) {
    timing.deadline = std::max(timing.deadline, timing.usual_deadline());
  }
  timing.slip_burst = pacing.slip_burst.value_or(timing.slip_burst);
  if (pacing.slip_refill_ms) {
    TERCET_TRY(convert(timing.slip_refill, "the refill of slips", *pacing.slip_refill_ms));
  }
  TERCET_TRY(check_timing(timing));
  return timing;
}

Outcome<Deployment> admit(ByteView body, const Applicant& applicant) {
  using Kind = Refusal::Kind;
  api::DeployRequest asked;
  api::ModuleUpload module;
  const Result<> read = parse_sparse(body).and_then([&](const json::Value& value) {
    return json::from_value(value, asked).and_then([&] { return json::from_value(value, module); });
  });
  if (!read) return refuse(Kind::kInvalid, "{}", read.error().message);

  if (applicant.tenant) {
    if (const Result<> allowed = check_tenant_may(asked, applicant); !allowed) {
      return refuse(Kind::kForbidden, "{}", allowed.error().message);
    }
    asked.tenant = *applicant.tenant;
  }
  Result<Deployment> deployment = prepare(asked, module, applicant.rules.timing);
  if (!deployment) return refuse(Kind::kInvalid, "{}", deployment.error().message);
  const Outcome<size_t> program_size = check_module(deployment->wasm, deployment->spec);
  TERCET_TRY(program_size);
  deployment->spec.program_size = *program_size;
  return std::move(*deployment);
}

}  // namespace tercet::controller
