#include "host/snapshots/page_exchange.h"

#include "common/base/probe.h"
#include "protocol/core/frame.h"

namespace tercet::host {
namespace {

constexpr size_t kPagesAtOnce = 64;
// The next round of scrubbing asks again.
constexpr Duration kPagePatience = 5s;

}  // namespace

PageGiver::PageGiver(Loop& loop, Link& link, TransferBudget& budget)
    : loop_(loop), link_(link), share_(budget), pace_(loop.make_timer([this] {
        is_answering_ = false;
        link_.send(std::exchange(answer_, {}));
      })) {}

bool PageGiver::on_request(const SharedBytes& message, const SnapshotStore* snapshots) {
  const bool has_read_its_answers = !is_answering_ && link_.backlog() <= kPagesAtOnce * kPageSize;
  if (!snapshots || !has_read_its_answers || message.size() > kPageSize) return false;
  auto wanted = decode_message<storage::StoredPages>(message);
  if (!wanted || wanted->size() > kPagesAtOnce) return false;
  is_answering_ = true;
  const size_t most = (wanted->size() + 1) * kPageSize;
  offload(
      loop_, Lane::kBulk,
      [reader = snapshots->reader().value(), wanted = std::move(*wanted)] {
        return reader.find(wanted);
      },
      lifetime_.guard([this, most](Bytes pages) {
        answer_ = std::move(pages);
        pace_->set(share_.spend(most));
      }));
  return true;
}

PageAsker::PageAsker(Loop& loop, Network& network, GuestId guest, const Member& peer,
                     Handler handler)
    : loop_(loop),
      handler_(std::move(handler)),
      giver_(peer.host),
      link_(network.connect(peer.address, the_node(Role::kHost, peer.host.value))),
      patience_(loop.make_timer([this] { end(); })) {
  link_->start({[this](SharedBytes pages) { on_answer(std::move(pages)); }, [this] { end(); }});
  link_->send(protocol::encode_hello({peer.host, {{guest, protocol::kSinglePages}}}));
  loop.defer(lifetime_.guard([this] { ask(); }));
}

void PageAsker::ask() {
  SnapshotStore* snapshots = handler_.find_snapshots();
  if (!snapshots) return end();
  const auto send = [this](const storage::StoredPages& damaged) {
    if (damaged.empty()) return mend();
    next_slot_ = damaged.back().slot + 1;
    asked_ = damaged.size();
    link_->send(encode(damaged));
    patience_->set(loop_.now() + kPagePatience);
  };
  snapshots->list_damaged(next_slot_, kPagesAtOnce, lifetime_.guard(send));
}

void PageAsker::on_answer(SharedBytes pages) {
  SnapshotStore* snapshots = handler_.find_snapshots();
  const size_t asked = std::exchange(asked_, 0);
  if (!snapshots || asked == 0 || pages.size() > asked * kPageSize) return end();
  if (!pages.empty()) TERCET_PROBE("host: was given pages by another seat");
  patience_->cancel();
  snapshots->offer(giver_, std::move(pages), lifetime_.guard([this](const Result<>& written) {
    written ? ask() : end(written);
  }));
}

void PageAsker::mend() {
  SnapshotStore* snapshots = handler_.find_snapshots();
  if (!snapshots) return end();
  snapshots->mend_from(giver_, lifetime_.guard([this](const Result<>& written) { end(written); }));
}

void PageAsker::end(const Result<>& written) const {
  const auto on_end = handler_.on_end;
  on_end(written);
}

}  // namespace tercet::host
