// The objects under one prefix of an S3 bucket. libcurl signs the requests.

#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "common/base/time.h"

namespace tercet::archive {

struct S3Location {
  // `url` is https://HOST/BUCKET, perhaps with a path. The credentials and the region come from the
  // variables that AWS's own tools read.
  static Result<S3Location> parse(const std::string& url, const std::string& folder);

  std::string bucket_url;
  std::string prefix;  // Ends with a slash.
  std::string region;
  std::string access_key;
  std::string secret_key;
  std::string session_token;  // Optional.
};

// Fetching an archive takes thousands of requests, and a site is down meanwhile.
constexpr Duration kS3PatienceToGet = 5min;

void sleep_unless_stopped(Duration length, const std::stop_token& stop);

// Calls block, until `stop` is requested, and repeat a request that the store has failed. One
// thread at a time may use it.
class S3Folder {
 public:
  explicit S3Folder(S3Location location, std::stop_token stop = {});

  // Of the objects that begin with `prefix`.
  struct Listing {
    std::string prefix;
    std::set<std::string> names;
    bool has_more = true;
    std::string token;
    std::set<std::string> former_tokens = {""};
  };
  Result<> list_next_page(Listing& listing);
  Result<std::set<std::string>> list(const std::string& prefix = "");
  Result<Bytes> get(const std::string& name);
  // It outwaits an outage for so long. An object that the store fails to give while it gives the
  // catalog comes out empty, and so is refused later as any damaged one is.
  Result<Bytes> get_or_empty(const std::string& name, Duration patience = kS3PatienceToGet);
  Result<> put(const std::string& name, ByteView content);
  Result<> remove(const std::string& name);

 private:
  // `target` follows the bucket's URL.
  Result<Bytes> send(const std::string& method, const std::string& target, ByteView body = "");
  Result<Bytes> send_once(const std::string& method, const std::string& target, ByteView body = "");
  bool may_succeed_later() const;

  S3Location location_;
  std::stop_token stop_;
  std::unique_ptr<void, void (*)(void*)> curl_;
  long status_ = 0;         // Of the last request. Zero if it got no whole answer.
  std::string error_code_;  // Likewise. S3 gives its transient RequestTimeout the status 400.
};

constexpr size_t kS3RequestsAtOnce = 8;

// Each thread ends at its first failure.
template <class Item>
Result<> for_each_in_parallel(const S3Location& location, const std::stop_token& stop,
                              const std::vector<Item>& items, const auto& act) {
  std::atomic<size_t> next = 0;
  const auto work = [&]() -> Result<> {
    S3Folder s3(location, stop);
    for (size_t at = next++; at < items.size(); at = next++) TERCET_TRY(act(s3, items[at]));
    return {};
  };
  std::vector<std::future<Result<>>> workers(std::min(items.size(), kS3RequestsAtOnce));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) TERCET_TRY(worker.get());
  return {};
}

}  // namespace tercet::archive
