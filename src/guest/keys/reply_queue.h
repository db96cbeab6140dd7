// Answered keys with their responses, oldest first. See KeyTable.
//
// The records are replicated state. The index over them is not: it is written all over, which would
// make every delta as large as the queue, so it is rebuilt after a restore instead.
#pragma once

#include <functional>
#include <optional>

#include "guest/keys/byte_queue.h"
#include "guest/keys/key.h"
#include "guest/keys/key_index.h"

namespace tercet::replica {

class ReplyQueue {
 public:
  // In paged memory, followed by the response. One that has none stands for a token.
  struct Record {
    Key key;
    Duration answered;  // See ClockSetting::measured().
    uint64_t response_size;

    size_t size() const { return sizeof(Record) + response_size; }
  };
  struct State {
    ByteQueue::State records;
    uint64_t count = 0;

    TERCET_FIELDS(records, count)
  };

  // If there is a `partner`, the two share `memory`.
  ReplyQueue(const GuestSpec& spec, memory::PagedMemory& memory, State state,
             ReplyQueue* partner = nullptr);
  State state() const { return {records_.state(), count_}; }

  bool empty() const { return count_ == 0; }
  size_t count() const { return count_; }
  size_t bytes() const { return records_.size(); }
  size_t ordinary_keys() const { return ordinary_keys_; }
  size_t tokens() const { return tokens_; }
  bool has_large_reply() const { return large_replies_ > 0; }
  // Requires: !empty().
  const Record& oldest() const { return oldest_; }

  // The position of the newest record of that name.
  std::optional<uint64_t> find(const Digest& name) const;
  Record record_at(uint64_t position) const;
  Bytes response_at(uint64_t position) const;
  // Until `visit` returns false. `consuming` frees each record's memory once it has been visited,
  // and leaves the queue of no further use.
  void for_each(const std::function<bool(const Record&, uint64_t position)>& visit,
                bool consuming = false) const;

  void append(const Record& record, ByteView response);
  void drop_oldest();
  // A token's record has its remaining turns as its `fingerprint`.
  void set_turns(uint64_t position, char turns);
  // Frees the memory that it no longer needs.
  void shrink();

  // These ask the processor for the lines that will be touched.
  void prefetch_for_append(const Digest& name) const;
  void prefetch_for_drop() const;
  void add_to(memory::WorkingSet::Builder& set) const { records_.add_to(set); }

 private:
  void count_in(const Record& record, int change);
  Digest scatter(const Digest& name) const;
  uint64_t position_of(KeyIndex::Place place) const;
  void index(const Digest& name, uint64_t position);
  void index_all();

  ByteQueue records_;
  uint64_t count_;
  size_t ordinary_keys_ = 0;
  size_t tokens_ = 0;
  size_t large_replies_ = 0;
  Record oldest_{};  // A copy. Every request looks at its age.
  KeyIndex index_;
  Digest index_secret_;
};

}  // namespace tercet::replica
