#include "controller/state/action_log.h"

#include "cluster/records/keys.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;

std::string book_for(const Actor& by, const Action& action) {
  if (!by.tenant.empty()) return books::by_tenant(by.tenant);
  return action.tenant.empty() ? books::kOfCluster : books::for_tenant(action.tenant);
}

}  // namespace

ActionLog::ActionLog(const Context& context, const Mirror& mirror, CommitChain& chain)
    : context_(context), chain_(chain) {
  for (const Store::Item& item : mirror.under(keys::kBooks)) {
    const std::string book = item.key.substr(keys::kBooks.size());
    if (const auto record = context.read<BookRecord>(item).if_sound()) {
      written_[book] = record->written;
    } else {
      uncounted_[book].retry = context.loop.make_timer([this, book] { count_entries(book); });
      count_entries(book);
    }
  }
}

// To begin again at zero would overwrite the book.
void ActionLog::count_entries(const std::string& book) {
  const auto count = [this, book](const Result<Store::Listing>& entries) {
    if (!entries) return uncounted_.at(book).retry->set(context_.loop.now() + timings::kEtcdRetry);
    uint64_t& written = written_[book];
    for (const Store::Item& item : entries->items) {
      written = std::max(written, keys::number_of_action(item.key) + 1);
    }
    chain_.append({{keys::kBooks + book, print_record(BookRecord{written})}});
    const auto waiting = std::move(uncounted_.extract(book).mapped().waiting);
    for (const auto& [by, action] : waiting) note(by, action);
  };
  context_.store.list(keys::actions_of(book), lifetime_.guard(count));
}

void ActionLog::note(const Actor& by, Action action) {
  const std::string book = book_for(by, action);
  if (const auto found = uncounted_.find(book); found != uncounted_.end()) {
    auto& waiting = found->second.waiting;
    if (waiting.size() == books::capacity(book)) waiting.pop_front();
    waiting.emplace_back(by, std::move(action));
    return;
  }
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
