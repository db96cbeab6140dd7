#include "host/core/group_log.h"

#include <algorithm>

#include <sodium.h>

#include "common/base/codec.h"
#include "common/runtime/offload.h"

namespace tercet::host {
namespace {

// A rare large block should not keep its memory for ever.
constexpr size_t kMaxKeptBuffer = 1 << 20;
// Only whole segments are discarded, and a quiet host would take hours to fill one.
constexpr Duration kMaxSegmentAge = 20s;

// Each record is its guest, one of these, and what that says. An encrypted one holds another,
// without the guest.
enum class Kind : uint8_t { kOfFollower, kConfig, kErasure, kNotice, kPeers, kEncrypted };

bool replay(std::map<GuestId, GroupLog::Records>& guests, GuestId guest,
            const storage::ReplicaKey* key, Decoder& decoder, protocol::Ticket ticket) {
  switch (decoder.take<Kind>()) {
    case Kind::kOfFollower: {
      auto record = decoder.take<protocol::LogRecord>();
      return decoder.ok() && protocol::replay(guests[guest].log, std::move(record), ticket);
    }
    case Kind::kConfig:
      guests[guest].config = decoder.take<ReplicaConfig>();
      return decoder.ok();
    case Kind::kNotice:
      guests[guest].notice = decoder.take<SwapNotice>();
      return decoder.ok();
    case Kind::kPeers:
      guests[guest].peers = decoder.take<std::vector<Member>>();
      return decoder.ok();
    case Kind::kEncrypted: {
      const auto encrypted = decoder.take<SharedBytes>();
      std::optional<Bytes> record = key ? key->decrypt_record(encrypted.view()) : std::nullopt;
      if (!record) {
        // Its key is destroyed or lost. What came before must not pass for the whole log.
        guests.erase(guest);
        return decoder.ok();
      }
      const SharedBytes plain(std::move(*record));
      Decoder inner(plain);
      return replay(guests, guest, nullptr, inner, ticket);
    }
    case Kind::kErasure:
      guests.erase(guest);
      return decoder.ok();
  }
  return false;
}

}  // namespace

Result<std::map<GuestId, GroupLog::Records>> GroupLog::open(Disk& disk, const Accept& accept) {
  std::map<GuestId, Records> guests;
  disk_ = &disk;
  TERCET_TRY(
      storage::ReplicaKey::read_all(disk).map([&](auto found) { keys_ = std::move(found); }));
  bool understood = true;
  auto log = storage::WriteAheadLog::open(
      disk, {.segment_size = segment_size_},
      [&](storage::Segment segment, SharedBytes block) {
        note_segment(segment, ticket_);
        for (Decoder decoder(block); understood && !decoder.at_end();) {
          const auto guest = decoder.take<GuestId>();
          understood = replay(guests, guest, key_of(guest).get(), decoder, ticket_);
        }
        ++ticket_;
      },
      [&](const auto& /*remains*/) -> Result<> {
        if (!understood)
          return fail("the log was written by another release: run that one, or wipe it");
        return accept ? accept(guests) : Result<>();
      });
  TERCET_TRY(log);
  log_ = std::move(*log);
  for (const auto& [guest, key] : keys_.keys) guests.try_emplace(guest);
  return guests;
}

storage::SharedKey GroupLog::encrypt(GuestId guest) {
  storage::SharedKey& key = keys_.keys[guest];
  if (key) return key;
  key = std::make_shared<storage::ReplicaKey>(*disk_, ++keys_.last_serial, guest,
                                              loop_.random_bytes(storage::ReplicaKey::kSecretSize));
  return unstored_keys_.emplace_back(key);
}

storage::SharedKey GroupLog::key_of(GuestId guest) const {
  const auto found = keys_.keys.find(guest);
  return found == keys_.keys.end() ? nullptr : found->second;
}

Bytes& GroupLog::begun_block() {
  if (block_.empty()) block_.resize(storage::kBlockHeaderSize);
  return block_;
}

template <class RecordKind, class Record>
GroupLog::Ticket GroupLog::append(GuestId guest, RecordKind kind, const Record& record) {
  const auto key = keys_.keys.find(guest);
  if (key == keys_.keys.end()) {
    encode_to(begun_block(), guest, kind, record);
    return ticket_;
  }
  if (nonce_.empty()) nonce_ = loop_.random_bytes(storage::ReplicaKey::kNonceSize);
  sodium_increment(reinterpret_cast<uint8_t*>(nonce_.data()), nonce_.size());
  // Its length goes before it, and is known last. That of a busy guest's batch takes three bytes,
  // so only a short record has to move.
  constexpr size_t kRoomForLength = 3;
  encode_to(begun_block(), guest, Kind::kEncrypted);
  const size_t start = block_.append(kRoomForLength, '\0').size();
  encode_to(block_, kind, record);
  key->second->encrypt_record(block_, nonce_, start);
  block_.replace(start - kRoomForLength, kRoomForLength, encode(block_.size() - start));
  return ticket_;
}

GroupLog::Ticket GroupLog::write(GuestId guest, const protocol::LogRecord& record) {
  return append(guest, Kind::kOfFollower, record);
}

GroupLog::Ticket GroupLog::write_config(const ReplicaConfig& config) {
  return append(config.spec.id, Kind::kConfig, config);
}

GroupLog::Ticket GroupLog::write_notice(GuestId guest, const SwapNotice& notice) {
  return append(guest, Kind::kNotice, notice);
}

GroupLog::Ticket GroupLog::write_peers(GuestId guest, const std::vector<Member>& peers) {
  return append(guest, Kind::kPeers, peers);
}

GroupLog::Ticket GroupLog::write_erasure(GuestId guest) {
  keys_.keys.erase(guest);
  encode_to(begun_block(), guest, Kind::kErasure);
  return ticket_;
}

GroupLog::Ticket GroupLog::first_retained(Ticket oldest_needed) const {
  size_t at = 0;
  while (at + 1 < segments_.size() && segments_[at + 1].first <= oldest_needed) ++at;
  return segments_.empty() ? 0 : segments_[at].first;
}

void GroupLog::commit(Ticket oldest_needed) {
  std::optional<storage::Segment> first_needed;
  while (segments_.size() > 1 && segments_[1].first <= oldest_needed) {
    segments_.pop_front();
    first_needed = segments_.front().segment;
  }

  const bool aged = segments_.empty() || loop_.now() - segments_.back().begun > kMaxSegmentAge ||
                    (is_damaged() && segments_.back().segment == damaged_);
  committing_ = true;
  ++syncs_;
  const size_t size = begun_block().size() - storage::kBlockHeaderSize;
  bytes_written_ += size;
  block_.swap(*committed_);
  block_.clear();
  if (block_.capacity() > kMaxKeptBuffer) block_.shrink_to_fit();

  offload(
      loop_, Lane::kLog,
      [log = log_, block = committed_, aged,
       keys = std::exchange(unstored_keys_, {})]() -> Result<storage::Segment> {
        for (const storage::SharedKey& key : keys) TERCET_TRY(key->store());
        if (aged) log->end_segment();
        return log->commit_in_place(*block);
      },
      lifetime_.guard(
          [this, first_needed, size, ticket = ticket_++](Result<storage::Segment> segment) {
            if (!segment) return handler_.on_failure(segment.error());
            committing_ = false;
            note_segment(*segment, ticket);
            segments_.back().size += size;
            handler_.on_synced(ticket);
            if (first_needed) discard_before(*first_needed);
          }));
}

// Apart from the commit, whose outputs would otherwise wait for it.
void GroupLog::discard_before(storage::Segment first_needed) {
  offload(
      loop_, Lane::kLog, [log = log_, first_needed] { return log->discard_before(first_needed); },
      lifetime_.guard([this](Result<> discarded) {
        if (!discarded) handler_.on_failure(discarded.error());
      }));
}

void GroupLog::note_segment(storage::Segment segment, Ticket ticket) {
  if (!segments_.empty() && segments_.back().segment == segment) return;
  segments_.push_back({segment, ticket, loop_.now()});
}

// A busy log discards most segments within half a minute, and to read them first would add a third
// to its traffic. Damage here is mended at once, with no wait for a snapshot. So a large segment
// may be left for one period, and is still found within the minute.
std::optional<uint64_t> GroupLog::size_if_too_young_to_scrub(storage::Segment segment) const {
  const auto found = std::ranges::find(segments_, segment, &SegmentStart::segment);
  const bool is_young = found != segments_.end() && found->size >= segment_size_ / 2 &&
                        loop_.now() - found->begun < DiskScrubber::kPeriod;
  return is_young ? std::optional(found->size) : std::nullopt;
}

GroupLog::Ticket GroupLog::overdue_before(size_t live_bytes) const {
  const size_t allowed = 2 + 4 * live_bytes / segment_size_;
  const Ticket overdue =
      segments_.size() > allowed ? segments_[segments_.size() - allowed].first : 0;
  if (!is_damaged()) return overdue;
  const auto sound = std::ranges::upper_bound(segments_, damaged_, {}, &SegmentStart::segment);
  return sound == segments_.end() ? overdue : std::max(overdue, sound->first);
}

// A segment is opened on the log's lane, where it cannot be renamed meanwhile, and read on another,
// where no commit waits for it.
std::vector<DiskScrubber::Step> GroupLog::scrubs(const Task& on_damage) {
  using Scrub = std::shared_ptr<storage::SegmentScrub>;
  std::vector<DiskScrubber::Step> steps;
  for (const SegmentStart& start : segments_) {
    steps.emplace_back([this, on_damage, segment = start.segment,
                        opened = std::make_shared<Scrub>()](const DiskScrubber::Done& done) {
      if (segment < segments_.front().segment) return done(0, true);
      if (*opened) return scrub(*opened, on_damage, done);
      if (const auto size = size_if_too_young_to_scrub(segment)) return done(*size, true);
      offload(
          loop_, Lane::kLog, [log = log_, segment] { return log->scrub(segment); },
          lifetime_.guard([opened, done](Scrub scrub) {
            *opened = std::move(scrub);
            done(0, !*opened);
          }));
    });
  }
  for (const auto& [guest, key] : keys_.keys) {
    steps.emplace_back([this, on_damage, scrubbed = key](const DiskScrubber::Done& done) {
      offload(
          loop_, Lane::kBulk, [scrubbed] { return scrubbed->scrub(); },
          lifetime_.guard([this, on_damage, done](const Result<bool>& was_damaged) {
            if (!was_damaged) return handler_.on_failure(was_damaged.error());
            if (*was_damaged) on_damage();
            done(0, true);
          }));
    });
  }
  return steps;
}

void GroupLog::scrub(const std::shared_ptr<storage::SegmentScrub>& scrub, const Task& on_damage,
                     const DiskScrubber::Done& done) {
  offload(
      loop_, Lane::kBulk, [scrub] { return scrub->step(); },
      lifetime_.guard([this, scrub, on_damage, done](uint64_t bytes) {
        if (scrub->is_damaged() && scrub->segment() >= segments_.front().segment) {
          damaged_ = std::max(damaged_, scrub->segment());
          on_damage();
        }
        done(bytes, scrub->is_finished());
      }));
}

}  // namespace tercet::host
