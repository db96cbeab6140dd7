#include "etcd/etcd_store.h"

#include <algorithm>
#include <iterator>

#include "etcd/members.h"
#include "etcd/messages.h"
#include "etcd/watches.h"
#include "net/address.h"

namespace tercet::etcd {
namespace {

class EtcdStore final : public Store {
 public:
  EtcdStore(net::EventLoop& loop, const Options& options)
      : page_size_(options.page_size), members_(loop, options), watches_(loop, members_, options) {}

  void list(const std::string& prefix, std::function<void(Result<Listing>)> done) override {
    fetch_page(std::make_shared<Reading>(Reading{prefix, std::move(done), members_.count()}));
  }

  void commit(Transaction transaction, std::function<void(Result<Outcome>)> done) override {
    members_.post(members_.current(), "/v3/kv/txn", transaction_request(transaction),
                  [done = std::move(done)](const Result<ByteView>& body) {
                    done(body.and_then(parse_transaction));
                  });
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
    Listing listing;  // The first page fixes its revision, and the others are read as of that.
  };

  void fetch_page(const std::shared_ptr<Reading>& reading) {
    const auto& [items, revision] = reading->listing;
    const std::string first_key = items.empty() ? reading->prefix : items.back().key + '\0';
    members_.post(members_.current(), "/v3/kv/range",
                  range_request(reading->prefix, first_key, revision, page_size_),
                  [this, reading](const Result<ByteView>& body) {
                    take_page(reading, body.and_then(parse_range));
                  });
  }

  void take_page(const std::shared_ptr<Reading>& reading, Result<Page> page) {
    Listing& listing = reading->listing;
    if (!page) {
      if (--reading->tries_left == 0) return reading->done(tl::unexpected(page.error()));
      listing = {};  // Its revision may have been compacted away.
      return fetch_page(reading);
    }
    if (listing.revision == 0) listing.revision = page->latest;
    std::ranges::move(page->items, std::back_inserter(listing.items));
    page->more ? fetch_page(reading) : reading->done(std::move(listing));
  }

  const size_t page_size_;
  Members members_;
  Watches watches_;
};

}  // namespace

Result<std::unique_ptr<Store>> open_store(net::EventLoop& loop, Options options) {
  if (options.endpoints.empty()) return fail("give at least one etcd endpoint");
  for (std::string& endpoint : options.endpoints) {
    if (endpoint.ends_with('/')) endpoint.pop_back();
    TERCET_TRY(net::parse_origin(endpoint));
  }
  return std::make_unique<EtcdStore>(loop, options);
}

}  // namespace tercet::etcd
