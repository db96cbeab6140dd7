#include "files_kit/model.h"

#include <algorithm>

namespace tercet::files::kit {

Model::Content Model::file(const Bytes& path) const {
  return entries_.contains(path) ? entries_.at(path) : nullptr;
}

bool Model::has_parent(const Bytes& path) const {
  const size_t slash = path.rfind('/');
  return slash == Bytes::npos || is_directory(path.substr(0, slash));
}

bool Model::make(const Bytes& path, Content content) {
  return has_parent(path) && entries_.emplace(path, std::move(content)).second;
}

bool Model::link(const Bytes& from, const Bytes& to) { return file(from) && make(to, file(from)); }

bool Model::rename(const Bytes& from, const Bytes& to) {
  if (!entries_.contains(from) || !has_parent(to) || to.starts_with(from + "/")) return false;
  if (from == to || (file(from) && file(from) == file(to))) return true;
  if (entries_.contains(to) && !remove(to, is_directory(from))) return false;
  std::map<Bytes, Content> renamed;
  for (const auto& [path, content] : entries_) {
    const bool moves = path == from || path.starts_with(from + "/");
    renamed[moves ? to + path.substr(from.size()) : path] = content;
  }
  entries_ = renamed;
  return true;
}

bool Model::remove(const Bytes& path, bool directory) {
  const auto is_inside = [&](const auto& entry) { return entry.first.starts_with(path + "/"); };
  return is_directory(path) == directory && std::ranges::none_of(entries_, is_inside) &&
         entries_.erase(path) > 0;
}

bool Model::resize(const Bytes& path, uint64_t size) {
  if (!file(path)) return false;
  std::set<Content> counted{nullptr, file(path)};
  size_t blocks = (size + 4095) / 4096;
  for (const auto& [other, content] : entries_) {
    if (counted.insert(content).second) blocks += (content->size() + 4095) / 4096;
  }
  if (blocks > blocks_) return false;
  file(path)->resize(size);
  return true;
}

bool Model::write(const Bytes& path, uint64_t offset, ByteView bytes) {
  if (!file(path) || !resize(path, std::max(file(path)->size(), offset + bytes.size())))
    return false;
  file(path)->replace(offset, bytes.size(), bytes);
  return true;
}

}  // namespace tercet::files::kit
