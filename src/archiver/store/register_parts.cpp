#include "archiver/store/register_parts.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace tercet::archive {

void RegisterParts::add(Label label) {
  Part& part = parts_[label.file];
  part.label = std::move(label);
}

std::optional<std::vector<RegisterEntry>> RegisterParts::fill(const std::string& file,
                                                              ByteView printed) {
  Part& part = parts_.at(file);
  const std::set<uint32_t> outdated(part.label.outdated.begin(), part.label.outdated.end());
  std::vector<RegisterEntry> entries;
  Decoder decoder(printed);
  for (uint32_t number = 0; !decoder.at_end(); ++number) {
    const size_t left = decoder.rest().size();
    auto entry = decoder.take<RegisterEntry>();
    if (!decoder.ok()) return std::nullopt;
    const uint64_t size = left - decoder.rest().size();
    if (outdated.contains(number)) {
      part.outdated_bytes += size;
      continue;
    }
    TERCET_CHECK(places_.emplace(entry.key, Place{file, number, size}).second);
    entries.push_back(std::move(entry));
  }
  return entries;
}

void RegisterParts::on_changed(const std::string& key) {
  changed_.insert(key);
  const auto place = places_.extract(key);
  if (!place) return;
  Part& part = parts_.at(place.mapped().file);
  part.label.outdated.push_back(place.mapped().number);
  part.outdated_bytes += place.mapped().size;
}

bool RegisterParts::undo(const std::string& file) {
  if (!parts_.contains(file)) return false;
  std::erase_if(places_, [&](const auto& each) { return each.second.file == file; });
  parts_.erase(file);
  return true;
}

std::map<std::string, Bytes> RegisterParts::repack(std::span<const RegisterEntry> entries,
                                                   size_t size,
                                                   const std::function<std::string()>& draw_name) {
  std::vector<std::string> thinned;
  for (const auto& [file, part] : parts_) {
    if (2 * part.outdated_bytes >= part.label.size) thinned.push_back(file);
  }
  for (const std::string& file : thinned) undo(file);

  const std::set<std::string> changed = std::exchange(changed_, {});
  std::map<std::string, Bytes> files;
  Bytes printed;
  for (const RegisterEntry& entry : entries) {
    if (has(entry.key) || changed.contains(entry.key)) continue;
    encode_to(printed, entry);
    if (printed.size() < size) continue;
    const auto& [file, content] = *files.emplace(draw_name(), std::exchange(printed, {})).first;
    add({file, content.size()});
    TERCET_CHECK(fill(file, content).has_value());
  }
  return files;
}

std::vector<RegisterParts::Label> RegisterParts::labels() const {
  std::vector<Label> labels;
  labels.reserve(parts_.size());
  for (const auto& [file, part] : parts_) labels.push_back(part.label);
  return labels;
}

}  // namespace tercet::archive
