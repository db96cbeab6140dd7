#include "controller/core/action_log.h"

#include "cluster/membership/keys.h"

namespace tercet::controller {
namespace {

using namespace cluster;

std::string book_for(const Actor& by, const Action& action) {
  if (!by.tenant.empty()) return books::by_tenant(by.tenant);
  return action.tenant.empty() ? books::kOfCluster : books::for_tenant(action.tenant);
}

}  // namespace

ActionLog::ActionLog(const Context& context, const Mirror& mirror, CommitChain& chain)
    : chain_(chain) {
  for (const Store::Item& item : mirror.under(keys::kBooks)) {
    written_[item.key.substr(keys::kBooks.size())] =
        context.read<BookRecord>(item).value_or(BookRecord{}).written;
  }
}

void ActionLog::note(const Actor& by, Action action) {
  const std::string book = book_for(by, action);
  const uint64_t number = written_[book]++;
  std::vector<Store::Write> writes{
      {keys::kBooks + book, print_record(BookRecord{number + 1})},
      {keys::action(book, number), print_record(ActionRecord{number, by, std::move(action)})}};
  if (const uint64_t kept = books::capacity(book); number >= kept) {
    writes.push_back({keys::action(book, number - kept), std::nullopt});
  }
  chain_.amend(std::move(writes));
}

}  // namespace tercet::controller
