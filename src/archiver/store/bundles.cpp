#include "archiver/store/bundles.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace tercet::archive {
namespace {

// The seal of a stop goes some time after the register has dropped its record.
constexpr Duration kBetweenLooksAtASeal = 6h;

template <class Map>
std::optional<typename Map::mapped_type> value_at(const Map& map,
                                                  const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? std::nullopt : std::optional(found->second);
}

void print_succession(Bytes& printed, const Succession& succession) {
  encode_to(printed, succession, succession.notes, succession.standing);
}

Succession take_succession(Decoder& decoder) {
  auto succession = decoder.take<Succession>();
  decoder.get(succession.notes);
  decoder.get(succession.standing);
  return succession;
}

// Until pruning takes some of its history, or should look at it again. Its expiry does not count.
Duration time_to_next_pruning(const Succession& succession) {
  if (succession.runs.empty())
    return succession.generation == 1 ? kBetweenLooksAtASeal : Duration::max();
  Duration time = Duration::max();
  const WallTime oldest = succession.oldest_moment_kept(WallTime::max());
  bool is_first = true;
  for (const LogRun& run : succession.runs) {
    for (const ReplayBase& base : run.bases) {
      // What comes before a base goes once that base is old enough.
      if (!std::exchange(is_first, false) && base.taken > oldest)
        time = std::min<Duration>(time, base.taken - oldest);
    }
  }
  return time;
}

}  // namespace

std::optional<Bundle> Bundle::parse(ByteView printed) {
  Bundle bundle;
  Decoder decoder(printed);
  for (auto left = decoder.take<uint64_t>(); left > 0 && decoder.ok(); --left) {
    Succession each = take_succession(decoder);
    const GuestId id = each.id;
    bundle.successions[id] = std::move(each);
  }
  for (auto left = decoder.take<uint64_t>(); left > 0 && decoder.ok(); --left) {
    const auto module = decoder.take<StoredBlob>();
    bundle.modules[module.hash] = module;
  }
  while (decoder.ok() && !decoder.at_end()) {
    const auto hash = decoder.take<std::string>();
    decoder.get(bundle.module_sizes[hash]);
  }
  return decoder.ok() ? std::optional(std::move(bundle)) : std::nullopt;
}

Bytes Bundle::print() const {
  Bytes printed = encode(uint64_t{successions.size()});
  for (const auto& [id, each] : successions) print_succession(printed, each);
  encode_to(printed, uint64_t{modules.size()});
  for (const auto& [hash, module] : modules) encode_to(printed, module);
  for (const auto& [hash, size] : module_sizes) encode_to(printed, hash, size);
  return printed;
}

FileSizes Bundle::files() const {
  FileSizes files;
  for (const auto& [id, each] : successions) each.list_files(files);
  for (const auto& [hash, module] : modules) files[module.file] = module.size;
  return files;
}

Duration time_to_bundle_for(const Succession& succession, Duration keep_stopped) {
  if (succession.runs.empty())
    return succession.generation == 0 ? Duration{} : time_to_next_pruning(succession);
  const auto has_pages = [](const ReplayBase& base) { return !base.cold.ref.hash.is_zero(); };
  for (const LogRun& run : succession.runs) {
    if (std::ranges::any_of(run.bases, has_pages)) return {};
  }
  return std::min(keep_stopped - succession.notes.stopped_for, time_to_next_pruning(succession));
}

// Changes.

Bundles::Number Bundles::add(BundleLabel label) {
  all_[++last_number_].label = std::move(label);
  return last_number_;
}

void Bundles::fill(Number number, Bundle content) {
  Held& held = all_.at(number);
  TERCET_CHECK(!std::exchange(held.is_given, true));
  for (const auto& [id, each] : content.successions) {
    held.successions.push_back(id);
    held.next_pruning = std::min(held.next_pruning, time_to_next_pruning(each));
    if (!each.runs.empty())
      held.longest_stopped = std::max(held.longest_stopped, std::optional(each.notes.stopped_for));
    index(number, content, each);
  }
  held.modules = std::move(content.modules);
  for (const auto& [hash, module] : held.modules) {
    by_module_[hash] = number;
    by_file_[module.file] = {number};
    bytes_of_files_ += module.size;
  }
}

Bundle Bundles::take(Number number) {
  Held& held = all_.at(number);
  Bundle bundle{.modules = std::move(held.modules)};
  for (const GuestId id : held.successions) {
    find(id);
    Succession& each = bundle.successions.insert(decoded_.extract(id)).position->second;
    unindex(each);
    each.notes.stopped_for += held.label.age;
  }
  for (auto& [hash, module] : bundle.modules) {
    by_module_.erase(hash);
    by_file_.erase(module.file);
    bytes_of_files_ -= module.size;
    module.age += held.label.age;
  }
  all_.erase(number);
  return bundle;
}

void Bundles::index(Number number, const Bundle& bundle, const Succession& succession) {
  Bytes encoded;
  print_succession(encoded, succession);
  encoded.shrink_to_fit();
  const Summary summary{succession.standing, succession.was_only_stopped()};
  TERCET_CHECK(members_.emplace(succession.id, Member{number, summary, std::move(encoded)}).second);
  if (succession.runs.empty()) return;
  const GuestSpec& spec = succession.runs.back().spec;
  by_name_.emplace(spec.name, succession.id);
  for (const std::string& file : files_of_runs(succession.runs))
    by_file_[file] = {number, succession.id};
  bytes_of_files_ += succession.bytes_of_files();
  TenantUse& tenant = tenants_[spec.tenant];
  ++tenant.guests;
  tenant.files += succession.bytes_of_files();
  for (const std::string& hash : modules_used_by(succession.runs)) {
    ++module_users_[hash];
    all_.at(number).module_users[hash] = succession.id;
    ModuleUse& module = tenant.by_module[hash];
    ++module.guests;
    if (module.size > 0) continue;
    module.size = value_at(bundle.module_sizes, hash).value_or(0);
    tenant.modules += module.size;
  }
}

void Bundles::unindex(const Succession& succession) {
  members_.erase(succession.id);
  if (succession.runs.empty()) return;
  const GuestSpec& spec = succession.runs.back().spec;
  by_name_.erase({spec.name, succession.id});
  for (const std::string& file : files_of_runs(succession.runs)) by_file_.erase(file);
  bytes_of_files_ -= succession.bytes_of_files();
  TenantUse& tenant = tenants_.at(spec.tenant);
  tenant.files -= succession.bytes_of_files();
  for (const std::string& hash : modules_used_by(succession.runs)) {
    if (--module_users_.at(hash) == 0) module_users_.erase(hash);
    if (--tenant.by_module.at(hash).guests == 0)
      tenant.modules -= tenant.by_module.extract(hash).mapped().size;
  }
  if (--tenant.guests > 0) return;
  TERCET_CHECK(tenant.files == 0 && tenant.modules == 0);
  tenants_.erase(spec.tenant);
}

void Bundles::grow_older(Duration passed) {
  for (auto& [number, held] : all_) held.label.age += passed;
}

void Bundles::mark_as_copies() {
  for (auto& [number, held] : all_) held.label.is_copy = true;
  decoded_.clear();
  decoded_earlier_.clear();
}

// Questions.

std::vector<Bundles::Number> Bundles::list_due(Duration keep_stopped) const {
  std::vector<Number> due;
  for (const auto& [number, held] : all_) {
    TERCET_CHECK(held.is_given);
    const std::optional<Duration>& stopped = held.longest_stopped;
    if (held.label.age >= held.next_pruning ||
        (stopped && *stopped + held.label.age >= keep_stopped))
      due.push_back(number);
  }
  return due;
}

FileSizes Bundles::files_in(Number number) const {
  FileSizes files;
  if (!all_.contains(number)) return files;
  for (const GuestId id : all_.at(number).successions)
    decode_member(members_.at(id)).list_files(files);
  for (const auto& [hash, module] : all_.at(number).modules) files[module.file] = module.size;
  return files;
}

std::vector<BundleLabel> Bundles::labels() const {
  std::vector<BundleLabel> labels;
  labels.reserve(all_.size());
  for (const auto& [number, held] : all_) labels.push_back(held.label);
  return labels;
}

Bundles::Page Bundles::page_after(Number last, size_t most_bundles) const {
  Page page{.last = last};
  auto next = all_.upper_bound(last);
  for (; next != all_.end() && most_bundles > 0; ++next, --most_bundles) {
    page.last = next->first;
    std::ranges::copy(next->second.successions, std::back_inserter(page.successions));
  }
  page.has_more = next != all_.end();
  return page;
}

Succession Bundles::decode_member(const Member& member) const {
  Decoder decoder{ByteView(member.encoded)};
  Succession succession = take_succession(decoder);
  TERCET_CHECK(decoder.ok());
  if (all_.at(member.bundle).label.is_copy) succession.mark_as_copy();
  return succession;
}

const Succession* Bundles::find(GuestId succession) const {
  if (const auto found = decoded_.find(succession); found != decoded_.end()) return &found->second;
  const auto member = members_.find(succession);
  if (member == members_.end()) return nullptr;
  auto earlier = decoded_earlier_.extract(succession);
  if (decoded_.size() == kMostDecoded) decoded_earlier_ = std::exchange(decoded_, {});
  return earlier ? &decoded_.insert(std::move(earlier)).position->second
                 : &decoded_.emplace(succession, decode_member(member->second)).first->second;
}

std::optional<Bundles::Summary> Bundles::summary_of(GuestId succession) const {
  const auto member = members_.find(succession);
  if (member == members_.end()) return std::nullopt;
  Summary summary = member->second.summary;
  summary.standing.vouches &= !all_.at(member->second.bundle).label.is_copy;
  return summary;
}

std::vector<GuestId> Bundles::find_named(const std::string& name) const {
  std::vector<GuestId> found;
  for (auto at = by_name_.lower_bound({name, {}}); at != by_name_.end() && at->first == name; ++at)
    found.push_back(at->second);
  return found;
}

const StoredBlob* Bundles::find_module(const std::string& hash) const {
  const std::optional<Number> number = with_module(hash);
  return number ? &all_.at(*number).modules.at(hash) : nullptr;
}

std::optional<Bundles::Number> Bundles::stored_in(const std::string& file) const {
  for (const auto& [number, held] : all_) {
    if (held.label.file == file) return number;
  }
  return std::nullopt;
}

std::optional<Bundles::Number> Bundles::with_succession(GuestId succession) const {
  const auto member = members_.find(succession);
  return member == members_.end() ? std::nullopt : std::optional(member->second.bundle);
}

std::optional<Bundles::Number> Bundles::with_module(const std::string& hash) const {
  return value_at(by_module_, hash);
}

std::optional<Bundles::FileUse> Bundles::with_file(const std::string& file) const {
  return value_at(by_file_, file);
}

Duration Bundles::age_of(GuestId succession) const {
  const std::optional<Number> number = with_succession(succession);
  return number ? all_.at(*number).label.age : Duration{};
}

std::vector<GuestId> Bundles::some_users_of(const std::string& hash) const {
  std::vector<GuestId> users;
  for (const auto& [number, held] : all_) {
    if (const auto user = value_at(held.module_users, hash)) users.push_back(*user);
  }
  return users;
}

bool Bundles::counts_module(const std::string& tenant, const std::string& hash) const {
  const auto found = tenants_.find(tenant);
  return found != tenants_.end() && found->second.by_module.contains(hash);
}

}  // namespace tercet::archive
