#include "cluster/records/withdrawn_record.h"

#include <algorithm>
#include <cstring>
#include <set>
#include <utility>

namespace tercet::cluster {

const WithdrawnRecord::KnownSetting* WithdrawnRecord::find(const SettingPrint& print) const {
  const auto found = std::ranges::find(settings, print, &KnownSetting::print);
  return found == settings.end() ? nullptr : &*found;
}

bool WithdrawnRecord::has_withdrawn(const SettingPrint& print) const {
  const KnownSetting* known = find(print);
  return known && known->is_withdrawn;
}

bool WithdrawnRecord::is_full() const {
  return std::ranges::count(settings, true, &KnownSetting::is_withdrawn) >= kMostOfEachKind;
}

uint64_t WithdrawnRecord::newest_version() const {
  return std::max(token.version, settings.empty() ? 0 : settings.front().version);
}

void WithdrawnRecord::merge(const WithdrawnRecord& other) {
  token = std::max(token, other.token);
  std::vector<KnownSetting> all = std::exchange(settings, {});
  all.insert(all.end(), other.settings.begin(), other.settings.end());
  std::ranges::sort(all, std::greater());
  std::set<SettingPrint> seen;
  ptrdiff_t withdrawn = 0, others = 0;
  for (const KnownSetting& each : all) {
    if (seen.insert(each.print).second &&
        ++(each.is_withdrawn ? withdrawn : others) <= kMostOfEachKind)
      settings.push_back(each);
  }
}

std::optional<Bytes> WithdrawnRecord::as_prints() const {
  if (token != LastToken{}) return std::nullopt;
  Bytes prints;
  for (const auto& [version, is_withdrawn, print] : settings) {
    if (version != 0 || is_withdrawn) return std::nullopt;
    const size_t end = prints.size();
    prints.resize(end + sizeof(print.slot) + sizeof(print.value));
    std::memcpy(&prints[end], &print.slot, sizeof(print.slot));
    std::memcpy(&prints[end + sizeof(print.slot)], &print.value, sizeof(print.value));
  }
  return prints;
}

WithdrawnRecord WithdrawnRecord::from_prints(ByteView prints) {
  WithdrawnRecord record;
  for (SettingPrint print; prints.size() >= sizeof(print.slot) + sizeof(print.value);) {
    std::memcpy(&print.slot, take_prefix(prints, sizeof(print.slot)).data(), sizeof(print.slot));
    std::memcpy(&print.value, take_prefix(prints, sizeof(print.value)).data(), sizeof(print.value));
    record.settings.push_back({.print = print});
  }
  return record;
}

}  // namespace tercet::cluster
