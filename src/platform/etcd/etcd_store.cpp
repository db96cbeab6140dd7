#include "platform/etcd/etcd_store.h"

#include <algorithm>
#include <iterator>

#include "platform/etcd/grpc_messages.h"
#include "platform/etcd/hedged_call.h"
#include "platform/etcd/messages.h"
#include "platform/etcd/range_cursor.h"
#include "platform/etcd/watches.h"
#include "platform/os/address.h"

namespace tercet::etcd {
namespace {

// A larger request is given as long again for each of these, before it is hedged.
constexpr size_t kQuickRequest = 64 << 10;
// etcd pages only by items, and up to 3.4.16 refuses an answer of over 4 MiB. So each page is sized
// by the items of the last, and one that is refused all the same is asked for again, shorter.
constexpr size_t kPageBytes = 2 << 20;
constexpr std::string_view kAnswerTooLarge = "larger than max";

class EtcdStore final : public Store {
 public:
  EtcdStore(net::EventLoop& loop, const EtcdOptions& options)
      : loop_(loop),
        options_(options),
        members_(loop, options),
        watches_(loop, members_, options) {}

  void list(const std::string& prefix, std::function<void(Result<Listing>)> done) override {
    fetch_page(std::make_shared<Reading>(
        Reading{prefix, std::move(done), members_.count(), options_.page_size}));
  }

  // A commit that a member passed on to a dead leader is lost without a word, so it is hedged until
  // its time is up. If its conditions then fail, that may be the work of one of its own copies.
  void commit(Transaction transaction, std::function<void(Result<Outcome>)> done) override {
    const bool uses_grpc =
        transaction.writes.size() > kMostOperations && !std::exchange(has_grpc_failed_, false);
    const auto take_answer = [this, uses_grpc, done = std::move(done)](const Result<ByteView>& body,
                                                                       bool has_rivals) {
      const Result<Outcome> outcome =
          body.and_then(uses_grpc ? grpc::parse_transaction : parse_transaction);
      if (uses_grpc) has_grpc_failed_ = !outcome;
      const bool doubtful = has_rivals && outcome && !outcome->committed;
      done(doubtful ? fail("etcd was slow, and the outcome is not known") : outcome);
    };
    if (uses_grpc) {
      call(grpc::kTransactionPath, grpc::transaction_request(transaction), SIZE_MAX, take_answer);
    } else {
      call("/v3/kv/txn", transaction_request(transaction), SIZE_MAX, take_answer);
    }
  }

  std::unique_ptr<Watch> watch(const std::string& prefix, Revision after,
                               WatchHandler handler) override {
    return watches_.open(prefix, after, std::move(handler));
  }

 private:
  struct Reading {
    std::string prefix;
    std::function<void(Result<Listing>)> done;
    size_t tries_left;
    size_t page_size;
    Listing listing;  // The first page fixes its revision, and the others are read as of that.
    RangeCursor cursor{prefix};
  };

  // A node that has never been answered does not hedge: when a whole fleet starts, etcd is slow
  // because of the handshakes, and copies would only add to them.
  void call(ByteView path, Bytes body, size_t max_copies, HedgedCall::Done done) {
    if (members_.count() == 1 || !members_.has_succeeded()) max_copies = 1;
    // Copies would only feed an etcd that is slow for all of them.
    const Duration spacing =
        std::max<Duration>(options_.hedge_after * (1 + body.size() / kQuickRequest),
                           std::min(2 * members_.usual_round_trip(), options_.timeout / 2));
    HedgedCall::start(loop_, members_,
                      {path, std::move(body), max_copies, spacing, options_.timeout},
                      std::move(done));
  }

  void fetch_page(const std::shared_ptr<Reading>& reading) {
    const RangeCursor& cursor = reading->cursor;
    call("/v3/kv/range",
         range_request(cursor.scope(), cursor.first_key(), reading->listing.revision,
                       reading->page_size),
         2, [this, reading](const Result<ByteView>& body, bool) {
           take_page(reading, body.and_then(parse_range));
         });
  }

  void take_page(const std::shared_ptr<Reading>& reading, Result<RangePage> page) {
    Listing& listing = reading->listing;
    if (!page && reading->page_size > 1 &&
        page.error().message.find(kAnswerTooLarge) != std::string::npos) {
      reading->page_size = std::max<size_t>(reading->page_size / 8, 1);
      return fetch_page(reading);
    }
    if (!page) {
      if (--reading->tries_left == 0) return reading->done(tl::unexpected(page.error()));
      listing = {};  // Its revision may have been compacted away.
      reading->cursor = RangeCursor(reading->prefix);
      return fetch_page(reading);
    }
    if (listing.revision == 0) listing.revision = page->latest;
    size_t bytes = 1;
    for (const Item& item : page->items) bytes += item.key.size() + item.value->size();
    if (!page->items.empty()) {
      reading->page_size =
          std::clamp<size_t>(page->items.size() * kPageBytes / bytes, 1, options_.page_size);
    }
    const bool has_more = reading->cursor.advance(*page);
    std::ranges::move(page->items, std::back_inserter(listing.items));
    has_more ? fetch_page(reading) : reading->done(std::move(listing));
  }

  Loop& loop_;
  const EtcdOptions options_;
  Members members_;
  Watches watches_;
  // The next large transaction then goes as JSON. The endpoints may serve nothing else, and only
  // the gateway's answer says why etcd refuses.
  bool has_grpc_failed_ = false;
};

}  // namespace

Result<std::unique_ptr<Store>> open_store(net::EventLoop& loop, EtcdOptions options) {
  if (options.endpoints.empty()) return fail("give at least one etcd endpoint");
  for (std::string& endpoint : options.endpoints) {
    if (endpoint.ends_with('/')) endpoint.pop_back();
    TERCET_TRY(net::parse_origin(endpoint));
  }
  return std::make_unique<EtcdStore>(loop, options);
}

}  // namespace tercet::etcd
