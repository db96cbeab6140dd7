#include "sim/fakes/disk.h"

#include <algorithm>
#include <utility>

#include "common/base/probe.h"

namespace tercet::sim {
namespace {

constexpr uint64_t kSector = 512;

void write_into(Bytes& content, uint64_t offset, ByteView bytes) {
  if (content.size() < offset) content.resize(offset);
  content.replace(offset, bytes.size(), bytes);
}

}  // namespace

class FakeDisk::FakeFile final : public File {
 public:
  FakeFile(FakeDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

  Result<uint64_t> size() override { return inode_->visible.size(); }

  Result<> read(uint64_t offset, std::span<char> into) override {
    if (disk_.fails_to_read) return fail("the disk cannot be read");
    if (offset + into.size() > inode_->visible.size()) return fail("read past the end of a file");
    inode_->visible.copy(into.data(), into.size(), offset);
    return {};
  }

  Result<uint64_t> identity() override { return reinterpret_cast<uintptr_t>(inode_.get()); }

  Result<> write(uint64_t offset, ByteView bytes) override {
    TERCET_TRY(disk_.admit_change());
    // So that a story can give large writes a cost: see FakeLoop::Pace.
    for (size_t left = bytes.size() >> 16; left > 0; --left) TERCET_PROBE("disk: wrote 64 KiB");
    write_into(inode_->visible, offset, bytes);
    inode_->unsynced.push_back({offset, Bytes(bytes)});
    return {};
  }

  Result<> truncate(uint64_t size) override {
    TERCET_TRY(disk_.admit_change());
    inode_->visible.resize(size);
    inode_->unsynced.push_back({size, std::nullopt});
    return {};
  }

  Result<> sync() override {
    const Result<> admitted = disk_.admit_change();
    for (const Change& change : inode_->unsynced) {
      if (!change.bytes) {
        inode_->durable.resize(change.offset);
      } else if (admitted || disk_.random_.percent(30)) {
        write_into(inode_->durable, change.offset, *change.bytes);
      }
    }
    inode_->unsynced.clear();
    return admitted;
  }

 private:
  FakeDisk& disk_;
  std::shared_ptr<Inode> inode_;
};

Result<std::vector<std::string>> FakeDisk::list() {
  std::vector<std::string> names;
  for (const auto& [name, inode] : visible_) names.push_back(name);
  return names;
}

Result<std::unique_ptr<File>> FakeDisk::open(const std::string& name) {
  if (!visible_.contains(name)) TERCET_TRY(change_name({"", name, std::make_shared<Inode>()}));
  return std::make_unique<FakeFile>(*this, visible_.at(name));
}

Result<> FakeDisk::rename(const std::string& from, const std::string& to) {
  if (!visible_.contains(from)) return fail("there is no file {}", from);
  return change_name({from, to, visible_.at(from)});
}

Result<> FakeDisk::remove(const std::string& name) {
  if (on_remove && visible_.contains(name)) on_remove(name);
  return rename(name, "");
}

Result<> FakeDisk::sync_names() {
  TERCET_TRY(admit_change());
  durable_ = visible_;
  unsynced_.clear();
  return {};
}

Result<> FakeDisk::change_name(Renaming renaming) {
  TERCET_TRY(admit_change());
  apply(renaming, visible_);
  unsynced_.push_back(std::move(renaming));
  return {};
}

void FakeDisk::apply(const Renaming& renaming, Names& names) {
  names.erase(renaming.from);
  if (!renaming.to.empty()) names[renaming.to] = renaming.inode;
}

void FakeDisk::fail_after(uint64_t changes, Task on_failure) {
  changes_left_ = changes;
  on_failure_ = std::move(on_failure);
}

Result<> FakeDisk::admit_change() {
  if (!changes_left_) return {};
  if (*changes_left_ > 0) {
    --*changes_left_;
    return {};
  }
  if (on_failure_) std::exchange(on_failure_, nullptr)();
  return fail("the disk failed");
}

void FakeDisk::lose_power() {
  for (const Renaming& renaming : std::exchange(unsynced_, {})) {
    if (random_.percent(50)) apply(renaming, durable_);
  }
  for (const auto& [name, inode] : durable_) tear(*inode);
  visible_ = durable_;
}

void FakeDisk::tear(Inode& inode) {
  for (const Change& change : std::exchange(inode.unsynced, {})) {
    const uint64_t survival = 50 * random_.below(3);
    if (!change.bytes) {
      if (random_.percent(survival)) inode.durable.resize(change.offset);
      continue;
    }
    for (uint64_t at = 0; at < change.bytes->size();) {
      const uint64_t offset = change.offset + at;
      const ByteView sector = ByteView(*change.bytes).substr(at, kSector - offset % kSector);
      if (random_.percent(survival)) write_into(inode.durable, offset, sector);
      at += sector.size();
    }
  }
  inode.visible = inode.durable;
}

FakeDisk::Image FakeDisk::image() const {
  Image image;
  for (const auto& [name, inode] : visible_) image[name] = inode->visible;
  return image;
}

// A snapshot's pages lie in any order, so the bytes may end one page and go on in any other.
std::vector<std::pair<ByteView, ByteView>> FakeDisk::durable_files() const {
  std::vector<std::pair<ByteView, ByteView>> files;
  for (const auto& [name, inode] : durable_) files.emplace_back(name, inode->durable);
  return files;
}

bool FakeDisk::holds_durably(ByteView bytes) const {
  constexpr size_t kPage = 4096;
  const auto holds = [&](ByteView file) {
    const auto has_in_a_page = [&](ByteView part, size_t offset) {
      for (; offset < file.size(); offset += kPage) {
        if (file.substr(offset, part.size()) == part) return true;
      }
      return false;
    };
    if (file.find(bytes) != ByteView::npos) return true;
    for (size_t cut = 1; cut < bytes.size(); ++cut) {
      if (has_in_a_page(bytes.substr(0, cut), kPage - cut) && has_in_a_page(bytes.substr(cut), 0)) {
        return true;
      }
    }
    return false;
  };
  return std::ranges::any_of(durable_,
                             [&](const auto& file) { return holds(file.second->durable); });
}

void FakeDisk::restore(const Image& image) {
  visible_.clear();
  for (const auto& [name, content] : image) {
    visible_[name] = std::make_shared<Inode>(Inode{content, content});
  }
  durable_ = visible_;
  unsynced_.clear();
}

bool FakeDisk::rot() {
  if (visible_.empty()) return false;
  Inode& inode = *random_.pick(visible_).second;
  const size_t size = std::min(inode.visible.size(), inode.durable.size());
  if (size == 0) return false;
  const size_t place = random_.below(random_.between(1, size));
  const char bit = static_cast<char>(1 << random_.below(8));
  inode.visible[place] ^= bit;
  inode.durable[place] ^= bit;
  return true;
}

void FakeDisk::rot(const std::string& name, uint64_t offset, size_t length) {
  Inode& inode = *visible_.at(name);
  for (Bytes* content : {&inode.visible, &inode.durable}) {
    for (size_t at = offset; at < std::min(offset + length, content->size()); ++at) {
      (*content)[at] ^= 0x10;
    }
  }
}

uint64_t FakeDisk::bytes_used() const {
  uint64_t bytes = 0;
  for (const auto& [name, inode] : visible_) bytes += inode->visible.size();
  return bytes;
}

}  // namespace tercet::sim
