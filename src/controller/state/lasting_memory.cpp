#include "controller/state/lasting_memory.h"

namespace tercet::controller {
namespace {

struct SavedRecord {
  std::string key;
  Bytes value;

  TERCET_FIELDS(key, value)
};

// Encoding is done on the thread that must notice failures.
constexpr Duration kRestPerByte = 50ns;

}  // namespace

LastingMemory::LastingMemory(const cluster::Context& context, const cluster::Mirror& mirror,
                             std::shared_ptr<Disk> disk)
    : records_(context, mirror), file_(context, {std::move(disk)}, "lasting") {
  for (const auto& [key, value] : file_.load<SavedRecord>()) records_.learn(key, value);
  changes_seen_ = records_.changes();
}

void LastingMemory::tick() {
  records_.write_back();
  if (std::exchange(changes_seen_, records_.changes()) != records_.changes()) file_.mark_changed();
  if (!file_.is_due()) return;
  std::vector<SavedRecord> saved;
  for (const auto& [key, known] : records_.all()) saved.push_back({key, known.value});
  Bytes content = encode(saved);
  const Duration rest = std::ssize(content) * kRestPerByte;
  file_.save(std::move(content), rest);
}

}  // namespace tercet::controller
