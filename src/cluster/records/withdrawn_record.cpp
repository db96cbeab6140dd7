#include "cluster/records/withdrawn_record.h"

#include <algorithm>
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

}  // namespace tercet::cluster
