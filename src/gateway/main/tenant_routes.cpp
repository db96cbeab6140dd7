#include "gateway/main/tenant_routes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cluster/api/views.h"
#include "common/model/secret.h"
#include "node/core/metrics.h"

namespace tercet::gateway {
namespace {

// A cursor is TAG.NUMBER. A guest that is deployed or restored under the same name counts its
// entries anew, and has another tag. Its id would tell how many guests others have deployed.
std::string cursor_tag(const GuestSpec& spec) {
  const Secret secret = derive_secret(spec.seed, fmt::format("log cursor {}", spec.id));
  return fmt::format("{:02x}", fmt::join(secret.begin(), secret.begin() + 6, ""));
}

Result<std::optional<uint64_t>> parse_cursor(ByteView query, const std::string& tag) {
  constexpr ByteView kAfter = "?after=";
  if (query.empty()) return std::nullopt;
  if (query == kAfter) return 0;
  if (!query.starts_with(kAfter)) return fail("the only parameter is after=CURSOR");
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(query.substr(kAfter.size())), absl::MaxSplits('.', 1));
  uint64_t number = 0;
  if (!absl::SimpleAtoi(parts.second, &number)) {
    return fail("that is no cursor: take one from an entry of `tercet logs --json`");
  }
  return parts.first == tag ? number : 0;
}

}  // namespace

void send_guest_log(const Gateway& gateway, TenantReports& reports, const GuestSpec& spec,
                    const node::Exchange& exchange) {
  const std::string tag = cursor_tag(spec);
  const Result<std::optional<uint64_t>> after = parse_cursor(exchange.query, tag);
  if (!after) return exchange.refuse(400, after.error().message);
  if (!reports.has_room(spec.tenant, exchange)) return;
  reports.send(spec.tenant, exchange,
               [tag, last = after->value_or(0), lines = gateway.log_of(spec.id, *after)]() mutable {
                 std::vector<api::LogEntry> entries = api::view_all(lines);
                 for (api::LogEntry& entry : entries) {
                   entry.cursor = fmt::format("{}.{}", tag, entry.number);
                   entry.lost = entry.number - std::exchange(last, entry.number) - 1;
                 }
                 return json::print(entries);
               });
}

void send_guest_metrics(const Gateway& gateway, const GuestSpec& spec,
                        const node::Exchange& exchange) {
  const api::UsageView usage = api::view(gateway.usage_of(spec.id));
  const node::Metrics::Labels::value_type guest{"guest", spec.name};
  node::Metrics metrics;
  for (const auto& [status, by_guest, count] : usage.answers) {
    metrics.counter(
        "tercet_answers_total", "Answers released, by who made them.", count,
        {guest, {"status", std::to_string(status)}, {"from", by_guest ? "guest" : "gateway"}});
  }
  metrics.counter("tercet_calls_total", "Calls that it has made.", usage.calls, {guest});
  for (const auto& [status, count] : usage.call_results) {
    metrics.counter("tercet_call_results_total", "Results of its calls. Status 0 is a failed call.",
                    count, {guest, {"status", std::to_string(status)}});
  }
  const auto count_holds = [&](const char* what, uint64_t count, double milliseconds) {
    const node::Metrics::Labels labels{guest, {"what", what}};
    metrics.counter("tercet_held_total", "Outputs that the schedule held beyond their deadline.",
                    count, labels);
    metrics.counter("tercet_held_seconds_total", "How long the schedule held outputs, in all.",
                    milliseconds / 1000, labels);
  };
  count_holds("reply", usage.held_replies, usage.held_replies_ms);
  count_holds("call", usage.held_calls, usage.held_calls_ms);
  // At a new gateway the count is unknown until the first reply, and a zero would make it jump.
  if (usage.instructions > 0) {
    metrics.counter("tercet_clock_instructions_total", "What its clock has counted.",
                    usage.instructions, {guest});
  }
  const auto gauge = [&](const char* name, const char* help, double value) {
    metrics.gauge(fmt::format("tercet_{}", name), help, value, {guest});
  };
  constexpr double kMebibyte = 1 << 20;
  gauge("clock_instructions_per_second", "Its clock's present speed.", usage.present_mips * 1e6);
  gauge("memory_limit_bytes", "Its --memory-mib.", spec.memory_mib * kMebibyte);
  gauge("memory_used_ratio", "The share of its memory limit that it has taken.",
        usage.memory_used_percent / 100.0);
  gauge("data_limit_bytes", "Its --data-mib.", spec.data_mib * kMebibyte);
  gauge("data_used_ratio", "The share of its data limit that its files and store take.",
        usage.data_used_percent / 100.0);
  gauge("store_full", "1 if only its store's reserve is left.", usage.store_full ? 1 : 0);
  gauge("keys_used_ratio", "The share of its room for idempotency keys that is taken.",
        usage.key_fill_percent / 100.0);
  if (usage.feed) {
    gauge("feed_behind_since_seconds",
          "The time from which its feed's receiver may lack commits, or 0 if it is current.",
          usage.feed->behind_since.value_or(0));
    metrics.counter("tercet_feed_gaps_total", "How often its feed has dropped its backlog.",
                    usage.feed->gaps, {guest});
  }
  exchange.reply_bytes("text/plain; version=0.0.4", std::move(metrics).print());
}

}  // namespace tercet::gateway
