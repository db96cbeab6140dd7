// The part of etcd that we use. Callbacks come on the loop, exactly once per call. A call that
// fails or times out may still have taken effect, and a commit may take effect more than once if
// its conditions let it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/fields.h"
#include "common/base/result.h"

namespace tercet {

class Store {
 public:
  using Revision = int64_t;

  struct Item {
    std::string key;
    std::optional<Bytes> value;  // Empty for a deletion.
    Revision modified = 0;

    TERCET_FIELDS(key, value, modified)
  };
  struct Listing {
    std::vector<Item> items;  // In key order.
    Revision revision = 0;

    TERCET_FIELDS(items, revision)
  };

  // Holds if the key was last modified at `modified`, or for 0 if it does not exist.
  struct Condition {
    std::string key;
    Revision modified = 0;

    TERCET_FIELDS(key, modified)
  };
  struct Write {
    std::string key;
    std::optional<Bytes> value;  // Empty to delete.

    TERCET_FIELDS(key, value)
  };
  // At most 1 MiB, with 128 conditions and 128 writes, or with 64 conditions and 512 writes.
  struct Transaction {
    std::vector<Condition> conditions;
    std::vector<Write> writes;

    TERCET_FIELDS(conditions, writes)
  };
  struct Outcome {
    bool committed = false;
    Revision revision = 0;

    TERCET_FIELDS(committed, revision)
  };

  // Destroying a watch ends it, also from inside its own callbacks.
  class Watch {
   public:
    virtual ~Watch() = default;
  };
  struct WatchHandler {
    // Whole revisions, in order.
    std::function<void(std::vector<Item>)> on_changes;
    // Nothing more will come: list again.
    std::function<void()> on_broken;
  };

  virtual ~Store() = default;

  // Linearizable.
  virtual void list(const std::string& prefix, std::function<void(Result<Listing>)> done) = 0;
  virtual void commit(Transaction transaction, std::function<void(Result<Outcome>)> done) = 0;
  // Reports every change under `prefix` later than `after`.
  virtual std::unique_ptr<Watch> watch(const std::string& prefix, Revision after,
                                       WatchHandler handler) = 0;
};

}  // namespace tercet
