#include "controller/main/history_reader.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "cluster/api/history.h"
#include "cluster/records/keys.h"

namespace tercet::controller {
namespace {

bool may_read(const std::optional<std::string>& tenant, const std::string& book) {
  return !tenant || book == books::by_tenant(*tenant) || book == books::for_tenant(*tenant);
}

api::ActionView view(const std::string& book, const cluster::ActionRecord& record) {
  const auto& [number, by, action] = record;
  const absl::Time at = absl::FromUnixNanos(Duration(by.asked_at.time_since_epoch()).count());
  return {.at = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", at, absl::UTCTimeZone()),
          .by = by.tenant.empty() ? "operator" : "tenant " + by.tenant,
          .token = by.token,
          .action = action.verb,
          .subject = action.subject,
          .tenant = action.tenant,
          .detail = action.detail,
          .book = book,
          .number = number};
}

}  // namespace

void HistoryReader::send_books(const node::Exchange& exchange,
                               const std::map<std::string, uint64_t>& written) {
  std::vector<api::BookView> readable;
  for (const auto& [book, count] : written) {
    if (count == 0 || !may_read(exchange.tenant, book)) continue;
    const uint64_t first = count - std::min(count, books::capacity(book));
    readable.push_back({book, first / books::kPageSize, (count - 1) / books::kPageSize});
  }
  exchange.reply(readable);
}

void HistoryReader::send_page(const node::Exchange& exchange) {
  const size_t dot = exchange.name.rfind('.');
  const std::string book = exchange.name.substr(0, dot);
  uint64_t page = 0;
  if (dot == std::string::npos || !absl::SimpleAtoi(exchange.name.substr(dot + 1), &page) ||
      !may_read(exchange.tenant, book)) {
    return exchange.refuse(404, "there is no such page: /v1/history lists the books");
  }
  if (exchange.tenant && !reading_for_.insert(*exchange.tenant).second) {
    return exchange.refuse_for_now("ask for one page at a time");
  }
  const auto on_listing = [this, exchange, book](const Result<Store::Listing>& listing) {
    if (exchange.tenant) reading_for_.erase(*exchange.tenant);
    if (!listing) return exchange.refuse_for_now("the history cannot be read just now: try again");
    std::vector<api::ActionView> actions;
    for (const Store::Item& item : listing->items) {
      const cluster::ActionRecord damaged{
          .number = cluster::keys::number_of_action(item.key),
          .action = {.verb = "unknown", .detail = "this entry is damaged in etcd"}};
      actions.push_back(
          view(book, context_.read<cluster::ActionRecord>(item).if_sound().value_or(damaged)));
    }
    exchange.reply(actions);
  };
  context_.store.list(cluster::keys::page_of_book(book, page), lifetime_.guard(on_listing));
}

}  // namespace tercet::controller
