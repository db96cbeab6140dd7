#include "sim/originals.h"

#include "common/base/hash.h"
#include "protocol/core/frame.h"

namespace tercet::sim {

using namespace protocol;

Originals::Originals(World& world, const Narration& narration, Fleet& fleet)
    : narration_(narration) {
  world.fabric.tamper = [this, &fleet](const std::string& from, const std::string& to,
                                       Bytes& message) {
    if (fleet.named(from).role != Role::kGateway) return;
    if (Machine& host = fleet.named(to); host.role == Role::kHost) read_frame(host, message);
  };
}

void Originals::read_frame(const Machine& host, Bytes& frame) {
  const auto opened = open_frame(SharedBytes(Bytes(frame)));
  if (!opened) return;
  FrameWriter rewritten;
  bool is_damaged = false;
  const auto read = [&](Addressed<ToFollower> one) {
    if (auto* append = std::get_if<Append>(&one.message)) {
      Entry& entry = append->entry;
      if (entry.epoch == one.session.epoch) {
        checksums_.try_emplace({one.guest, entry.id()}, checksum(encode(entry)));
      }
      is_damaged |= damage && damage(host, entry);
    }
    if (damage) rewritten.add(one.guest, one.session, one.message);
  };
  if (read_messages<ToFollower>(opened->second, read) && is_damaged) {
    frame = rewritten.finish(opened->first);
  }
}

void Originals::observe(GuestId guest, const trace::Event& event) const {
  const auto* adopted = std::get_if<trace::Adopted>(&event);
  if (!adopted) return;
  const auto original = checksums_.find({guest, adopted->entry});
  if (original == checksums_.end() || original->second != adopted->entry_checksum) {
    narration_.violation("a gateway adopted entry {} of guest {}, and not as it was sealed",
                         adopted->entry.index, guest);
  }
}

}  // namespace tercet::sim
