// How the leader reads and writes the records of cluster/membership/lasting_records.h. A read shows
// the writes that still wait for etcd, so that no command builds on what another has just replaced.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/membership/lasting_records.h"
#include "controller/state/commit_chain.h"

namespace tercet::controller {

class LastingWriter {
 public:
  LastingWriter(const cluster::Context& context, cluster::LastingRecords& records,
                CommitChain& chain)
      : context_(context), records_(records), chain_(chain) {}

  Store::Item get(const std::string& key) const;
  const auto& known() const { return records_.all(); }
  // A damaged record counts as an empty one.
  template <class Record>
  Record read(const std::string& key) const {
    return context_.read<Record>(get(key)).if_sound().value_or(Record{});
  }

  // The calendar only orders changes that were made under two copies of etcd, each unknown to the
  // other. Whatever it shows, the number rises.
  int64_t number_after(int64_t last) const {
    return std::max<int64_t>(last + 1, context_.loop.wall_time().time_since_epoch() / 1ms);
  }

  void begin_step() { chain_.append({}); }
  // These join the step of the chain that was appended last.

  // Adds the next version.
  template <class Record>
  void write(const std::string& key, const Record& record) {
    queue(key, with_next_version(key, print_record(record)));
  }
  // Only what is newer than the present record is written.
  void offer(const std::string& key, const Bytes& value);
  // Deletes the oldest under `prefix` that `may_go`, until those have at most `most_bytes`.
  void prune(const std::string& prefix, size_t most_bytes,
             const std::function<bool(const std::string& key)>& may_go);

  void on_commit(const std::vector<Store::Write>& writes, Store::Revision revision);

 private:
  Bytes with_next_version(const std::string& key, ByteView printed) const;
  void queue(const std::string& key, const std::optional<Bytes>& value);

  const cluster::Context& context_;
  cluster::LastingRecords& records_;
  CommitChain& chain_;
  std::map<std::string, std::optional<Bytes>> queued_;
};

}  // namespace tercet::controller
