#include "files_kit/trial.h"

#include "files_kit/model.h"
#include "guest/files/file_system.h"

namespace tercet::files::kit {
namespace {

constexpr uint32_t kQuotaMib = 1;
constexpr size_t kMaxCalls = 200;  // Too few to use up the names, which the Model does not count.

enum class Verb : uint8_t {
  kMakeDirectory,
  kCreate,
  kWrite,
  kResize,
  kLink,
  kRename,
  kUnlink,
  kRemoveDirectory,
  // The Model has none of these.
  kSymbolicLink,
  kHold,
  kRelease,
  kDamage,
  kEnd,
};

struct Step {
  Verb verb;
  Bytes path;
  Bytes other;
  uint8_t start;  // Which of the held nodes the paths begin at, if it is a directory.
  uint32_t number;
  Bytes bytes;
};

class Script {
 public:
  explicit Script(ByteView bytes) : rest_(bytes), is_plain_(next() % 2 == 0) {}

  bool is_plain() const { return is_plain_; }
  bool empty() const { return rest_.empty(); }
  Step step() {
    const auto verbs = static_cast<uint8_t>(is_plain_ ? Verb::kSymbolicLink : Verb::kEnd);
    Step step{static_cast<Verb>(next() % verbs), path(), path(), next()};
    for (int i = 0; i < 3; ++i) step.number = step.number << 8 | next();
    const size_t size = next();
    step.bytes.assign(size * 67, static_cast<char>(next()));
    return step;
  }

 private:
  uint8_t next() {
    if (rest_.empty()) return 0;
    return std::exchange(rest_, rest_.substr(1)).front();
  }
  Bytes path() {
    static const Bytes kNames[] = {
        "a", "b", "c", "a", "b", ".", "..", "", Bytes(255, 'n'), Bytes(256, 'n'), Bytes(1, '\0')};
    Bytes path;
    for (uint8_t choice = 0; choice < 96 && path.size() < 2 * kMaxPath && !empty();) {
      choice = next();
      path += kNames[choice % (is_plain_ ? 3 : std::size(kNames))] + "/";
      if (is_plain_ && path.size() > 8) break;
    }
    return path.empty() ? "a" : path.substr(0, path.size() - 1);
  }

  ByteView rest_;
  bool is_plain_;
};

uint64_t size_in(const Step& step) { return step.number >> (4 + step.start % 8); }

Errno errno_of(const Outcome<>& outcome) { return outcome ? kSuccess : outcome.error(); }

class Subject {
 public:
  bool mount() {
    auto mounted = FileSystem::mount(*memory_, kQuotaMib, held_);
    files_ = mounted ? std::move(*mounted) : nullptr;
    return files_ != nullptr;
  }
  FileSystem& files() { return *files_; }
  Bytes hash() {
    Delta ignored;
    memory_->commit(ignored);
    return memory_->strong_hash();
  }

  // Its first records are those that are in use.
  void damage(const Step& step) {
    const size_t tables[] = {Inode::kTableOffset, BlockOwner::kTableOffset, Name::kTableOffset,
                             Name::kTableOffset + sizeof(Name)};
    memory_->grow_to(2 * kPageSize);
    *memory_->write(tables[step.start % 4] + step.number % 256, 1) =
        static_cast<char>(step.number >> 8 & 0x87);
  }

  Outcome<> take(const Step& step, Timestamp now) {
    const NodeId held = held_.empty() ? kRoot : held_[step.start % held_.size()];
    const NodeId start = files_->nodes().type_of(held) == NodeType::kDirectory ? held : kRoot;
    const Path path{start, step.path}, other{kRoot, step.other};
    const auto open = [&](FileSystem::OpenMode mode) { return files_->open(path, mode, now); };
    switch (step.verb) {
      case Verb::kMakeDirectory:
        return files_->make_directory(path, now);
      case Verb::kCreate:
        return open({.create = true, .exclusive = true}).map([](NodeId) {});
      case Verb::kWrite:
      case Verb::kResize:
        return open({.follow_link = true, .write = true}).and_then([&](NodeId node) {
          return change(node, step, now);
        });
      case Verb::kLink:
        return files_->find(path, false).and_then([&](NodeId node) {
          return files_->link(node, other, now);
        });
      case Verb::kRename:
        return files_->rename(path, other, now);
      case Verb::kUnlink:
        return files_->unlink(path, now);
      case Verb::kRemoveDirectory:
        return files_->remove_directory(path, now);
      case Verb::kSymbolicLink:
        return files_->make_symbolic_link(path, step.other, now);
      case Verb::kHold:
        return open({.follow_link = true}).map([&](NodeId node) {
          files_->hold(held_.emplace_back(node));
        });
      default:
        if (held_.empty()) return refuse(kBadFile);
        files_->release(held_.back());
        held_.pop_back();
        return {};
    }
  }

  void list(NodeId directory, const Bytes& prefix, std::map<Bytes, std::optional<Bytes>>& all) {
    for (auto entry = files_->names().first_from(directory, 0); entry;
         entry = files_->names().first_from(directory, entry->slot + 1)) {
      const Bytes path = prefix + Bytes(entry->name);
      const Inode node = files_->nodes().get(entry->node);
      std::optional<Bytes>& content = all[path];
      if (node.type == NodeType::kDirectory) {
        list(entry->node, path + "/", all);
      } else {
        files_->nodes().read(entry->node, 0, content.emplace(node.size, '?'));
      }
    }
  }

 private:
  Outcome<> change(NodeId node, const Step& step, Timestamp now) {
    NodeTable& nodes = files_->nodes();
    if (step.verb == Verb::kResize) return nodes.resize(node, size_in(step), now);
    const uint64_t size = std::max(nodes.get(node).size, size_in(step) + step.bytes.size());
    return nodes.resize(node, size, now).map([&] { nodes.write(node, size_in(step), step.bytes); });
  }

  std::unique_ptr<memory::PagedMemory> memory_ =
      memory::PagedMemory::reserve(Volume::memory_for(kQuotaMib), 0, memory::PageHasher(""))
          .value();
  std::unique_ptr<FileSystem> files_;
  std::vector<NodeId> held_;
};

bool take(Model& model, const Step& step) {
  switch (step.verb) {
    case Verb::kMakeDirectory:
      return model.make(step.path, nullptr);
    case Verb::kCreate:
      return model.make(step.path, std::make_shared<Bytes>());
    case Verb::kWrite:
      return model.write(step.path, size_in(step), step.bytes);
    case Verb::kResize:
      return model.resize(step.path, size_in(step));
    case Verb::kLink:
      return model.link(step.path, step.other);
    case Verb::kRename:
      return model.rename(step.path, step.other);
    default:
      return model.remove(step.path, step.verb == Verb::kRemoveDirectory);
  }
}

void compare(const Model& model, const std::map<Bytes, std::optional<Bytes>>& found) {
  TERCET_CHECK(model.entries().size() == found.size());
  for (const auto& [path, content] : model.entries()) {
    TERCET_CHECK(found.contains(path));
    TERCET_CHECK(found.at(path) == (content ? std::optional(*content) : std::nullopt));
  }
}

}  // namespace

size_t run_trial(ByteView bytes) {
  Script script(bytes);
  Model model(Volume::slots_for(kQuotaMib));
  Subject steady, remounted;
  TERCET_CHECK(steady.mount());
  size_t successes = 0;
  for (Timestamp now = 1; now <= kMaxCalls && !script.empty(); ++now) {
    const Step step = script.step();
    if (step.verb == Verb::kDamage) {
      steady.damage(step);
      remounted.damage(step);
      if (!steady.mount()) return successes;
      continue;
    }
    TERCET_CHECK(remounted.mount());
    const Bytes before = steady.hash();
    const Outcome<> outcome = steady.take(step, now);
    TERCET_CHECK(errno_of(remounted.take(step, now)) == errno_of(outcome));
    TERCET_CHECK(remounted.files().take_cost() == steady.files().take_cost());
    TERCET_CHECK(remounted.hash() == steady.hash());
    TERCET_CHECK(outcome || steady.hash() == before);
    if (script.is_plain()) TERCET_CHECK(take(model, step) == outcome.has_value());
    if (outcome) ++successes;
  }
  std::map<Bytes, std::optional<Bytes>> found;
  steady.list(kRoot, "", found);
  if (script.is_plain()) compare(model, found);
  return successes;
}

}  // namespace tercet::files::kit
