// The objects under one prefix of an S3 bucket. libcurl signs the requests.

#pragma once

#include <memory>
#include <set>
#include <stop_token>
#include <string>

#include "common/base/bytes.h"
#include "common/base/result.h"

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

// Calls block, until `stop` is requested. One thread at a time may use it.
class S3Folder {
 public:
  explicit S3Folder(S3Location location, std::stop_token stop = {});

  Result<std::set<std::string>> list();
  Result<Bytes> get(const std::string& name);
  Result<> put(const std::string& name, ByteView content);
  Result<> remove(const std::string& name);

 private:
  // `target` follows the bucket's URL.
  Result<Bytes> send(const std::string& method, const std::string& target, ByteView body = "");

  S3Location location_;
  std::stop_token stop_;
  std::unique_ptr<void, void (*)(void*)> curl_;
};

}  // namespace tercet::archive
