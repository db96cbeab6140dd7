#include "controller/state/lasting_writer.h"

#include <algorithm>
#include <set>

#include "common/base/json.h"

namespace tercet::controller {

using cluster::LastingRecords;

Store::Item LastingWriter::get(const std::string& key) const {
  const auto found = queued_.find(key);
  return found == queued_.end() ? records_.get(key) : Store::Item{key, found->second};
}

Bytes LastingWriter::with_next_version(const std::string& key, ByteView printed) const {
  int64_t last = 0;
  if (const auto present = LastingRecords::version_of(key, get(key).value.value_or("")))
    last = present->number;
  if (const auto known = records_.all().find(key); known != records_.all().end())
    last = std::max(last, known->second.version.number);
  const cluster::RecordVersion next{number_after(last), chain_.revision()};
  json::Value record = json::parse_value(printed).value();
  std::get<json::Object>(record.held).emplace_back("version", json::to_value(next));
  return json::print_value(record, false);
}

void LastingWriter::queue(const std::string& key, const std::optional<Bytes>& value) {
  queued_[key] = value;
  chain_.amend({{key, value}});
}

void LastingWriter::offer(const std::string& key, const Bytes& value) {
  if (!LastingRecords::version_of(key, value)) return;
  const std::optional<Bytes> present = get(key).value;
  const bool is_sound = present && LastingRecords::version_of(key, *present);
  const Bytes merged = is_sound ? LastingRecords::merge(key, *present, value) : value;
  if (merged != present) queue(key, merged);
}

void LastingWriter::prune(const std::string& prefix, size_t most_bytes,
                          const std::function<bool(const std::string&)>& may_go) {
  constexpr size_t kMostAtOnce = 16;
  std::set<std::tuple<int64_t, std::string, size_t>> by_age;
  size_t bytes = 0;
  const auto& all = records_.all();
  for (auto at = all.lower_bound(prefix); at != all.end() && at->first.starts_with(prefix); ++at) {
    const auto& [key, known] = *at;
    if (queued_.contains(key) || !may_go(key)) continue;
    by_age.emplace(known.version.number, key, known.value.size());
    bytes += known.value.size();
  }
  for (size_t count = 0; count < kMostAtOnce && bytes > most_bytes; ++count) {
    const auto [number, key, size] = by_age.extract(by_age.begin()).value();
    queue(key, std::nullopt);
    bytes -= size;
  }
}

void LastingWriter::on_commit(const std::vector<Store::Write>& writes, Store::Revision revision) {
  for (const auto& [key, value] : writes) {
    const auto found = queued_.find(key);
    if (found == queued_.end()) continue;
    if (value) records_.learn(key, *value, revision);
    if (found->second == value) queued_.erase(found);
  }
}

}  // namespace tercet::controller
