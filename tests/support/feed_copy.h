// A receiver of a feed, which holds each batch to all that docs/feed.md promises.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "common/base/bytes.h"

namespace tercet::test {

class FeedCopy {
 public:
  // Returns the status to answer with. It throws if the batch breaks a promise.
  uint16_t take(ByteView body) {
    const nlohmann::json batch = nlohmann::json::parse(body);
    const uint64_t number = batch.at("batch");
    const bool begins = !batch.at("begins").is_null();
    const size_t hash = std::hash<ByteView>()(body);
    require(bodies_.try_emplace({batch.at("instance"), number}, hash).first->second == hash,
            "a repeat differs");
    if (batch.at("born") < born_) return 403;
    if (batch.at("id") == id_) {
      ++repeats;
      return 200;
    }
    if (!begins && batch.at("previous") != id_) return 205;
    require(begins || number == last_batch_ + 1, "a batch is missing");
    id_ = batch.at("id");
    born_ = batch.at("born");
    last_batch_ = number;
    if (begins) {
      causes.push_back(batch.at("begins"));
      keys.clear();
      last_commit_.reset();
    }
    for (const nlohmann::json& each : batch.at("commits")) apply(each);
    is_whole = batch.at("whole");
    commit = batch.at("commit");
    require(!is_whole || last_commit_.value_or(commit) == commit, "it is whole as of another");
    return 200;
  }

  // As tests/cluster/guests/store_digest.h has it.
  std::string digest() const {
    uint64_t hash = 0;
    for (const auto& [key, value] : keys) {
      for (const ByteView bytes : {ByteView(key), ByteView(value)}) {
        for (const char byte : bytes) hash = hash * 1099511628211 + static_cast<uint8_t>(byte);
        hash = hash * 1099511628211 + bytes.size();
      }
    }
    return fmt::format("{} keys {:x}", keys.size(), hash);
  }

  std::map<Bytes, Bytes> keys;
  bool is_whole = false;
  uint64_t commit = 0;
  std::vector<std::string> causes;  // Of each copy.
  size_t repeats = 0;

 private:
  static void require(bool holds, const char* complaint) {
    if (!holds) throw std::runtime_error(fmt::format("in the feed, {}", complaint));
  }

  static Bytes decoded(const std::string& text) {
    Bytes bytes;
    require(absl::Base64Unescape(text, &bytes), "something is not base64");
    return bytes;
  }

  void apply(const nlohmann::json& item) {
    if (!item.at("number").is_null()) {
      const uint64_t number = item.at("number");
      const bool goes_on = number == last_commit_ && !is_whole;
      require(!last_commit_ || number == *last_commit_ + 1 || goes_on, "a commit is missing");
      last_commit_ = number;
    }
    for (const nlohmann::json& change : item.at("changes")) {
      const Bytes key = decoded(change.at("key"));
      if (change.at("value").is_null()) {
        keys.erase(key);
      } else if (change.contains("append")) {
        keys.at(key) += decoded(change.at("value"));
      } else {
        keys[key] = decoded(change.at("value"));
      }
    }
  }

  std::string id_;
  int64_t born_ = 0;
  uint64_t last_batch_ = 0;
  std::optional<uint64_t> last_commit_;
  std::map<std::pair<std::string, uint64_t>, size_t> bodies_;  // Their hashes.
};

}  // namespace tercet::test
