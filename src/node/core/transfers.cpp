#include "node/core/transfers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "cluster/api/backup_file.h"
#include "common/base/large_buffer.h"
#include "common/runtime/offload.h"

namespace tercet::node {
namespace {

// One owner may have half. A larger transfer counts as that half, so there is one such at a time.
constexpr size_t kLargestShare = kUsualExportedState + api::BackupFile::kMaxWrapping;
constexpr size_t kCapacity = 2 * kLargestShare;
constexpr size_t kMaxIdSize = 64;
constexpr Duration kPatience = 30s;
constexpr Duration kLongest = 30min;

struct PieceName {
  std::string id;
  size_t offset = 0;
  size_t whole = kUsualExportedState;
};

std::optional<PieceName> parse_piece(const Exchange& exchange) {
  const std::vector<std::string> parts = absl::StrSplit(exchange.name, '.');
  PieceName piece{parts[0]};
  if (piece.id.size() <= kMaxIdSize &&
      (parts.size() == 2 || (parts.size() == 3 && absl::SimpleAtoi(parts[2], &piece.whole))) &&
      absl::SimpleAtoi(parts[1], &piece.offset))
    return piece;
  exchange.refuse(400, "a piece is named ID.OFFSET");
  return std::nullopt;
}

}  // namespace

Transfers::Transfers(Loop& loop)
    : loop_(loop), sweep_timer_(loop.make_timer([this] { sweep(); })) {}

std::optional<api::Parcel> Transfers::offer(const Owner& owner, Bytes bytes) {
  if (!has_room(owner, 0, bytes.size())) return std::nullopt;
  api::Parcel parcel{to_hex(loop_.random_bytes(16)), bytes.size()};
  add(owner, parcel.id, std::move(bytes));
  return parcel;
}

void Transfers::send_piece(const Exchange& exchange) {
  const auto piece = parse_piece(exchange);
  if (!piece) return;
  const auto found = transfers_.find({exchange.tenant, piece->id});
  if (found == transfers_.end() || piece->offset > found->second.bytes->size()) {
    return exchange.refuse(404, "that download has ended, or was left for too long: begin again");
  }
  found->second.used = loop_.now();
  const ByteView rest = ByteView(*found->second.bytes).substr(piece->offset);
  exchange.reply_bytes("application/octet-stream", rest.substr(0, api::Parcel::kPieceSize));
  if (rest.size() <= api::Parcel::kPieceSize) drop(exchange.tenant, piece->id);
}

void Transfers::receive_piece(const Exchange& exchange, size_t largest_upload) {
  const auto piece = parse_piece(exchange);
  if (!piece) return;
  if (exchange.body.size() > api::Parcel::kPieceSize || piece->whole > largest_upload ||
      piece->offset > piece->whole || piece->offset + exchange.body.size() > piece->whole) {
    drop(exchange.tenant, piece->id);
    return exchange.refuse(
        413,
        fmt::format("a piece may be {} MiB, and this upload {} MiB: see `tercet quota`",
                    api::Parcel::kPieceSize >> 20, std::min(piece->whole, largest_upload) >> 20));
  }
  if (!has_room(exchange.tenant, piece->offset, exchange.body.size())) {
    return exchange.refuse_for_now("too many backups are on their way: try again");
  }
  if (piece->offset == 0) add(exchange.tenant, piece->id, {}).whole = piece->whole;
  const auto found = transfers_.find({exchange.tenant, piece->id});
  if (found == transfers_.end() || found->second.whole != piece->whole ||
      piece->offset != found->second.bytes->size()) {
    return exchange.refuse(409,
                           "that upload has been lost, perhaps with a controller: begin again");
  }
  found->second.used = loop_.now();
  // Only address space. A buffer that grew by doubling would be copied on the loop.
  if (piece->offset > 0) found->second.bytes->reserve(piece->whole);
  *found->second.bytes += exchange.body.view();
  exchange.reply_done();
}

std::shared_ptr<const Bytes> Transfers::seal(const Owner& owner, const std::string& id) {
  const auto found = transfers_.find({owner, id});
  if (found == transfers_.end()) return nullptr;
  found->second.whole.reset();
  return found->second.bytes;
}

void Transfers::drop(const Owner& owner, const std::string& id) {
  if (auto entry = transfers_.extract({owner, id}))
    free_off_loop(loop_, std::move(entry.mapped().bytes));
}

// Each counts as a piece at least, which bounds their number.
bool Transfers::has_room(const Owner& owner, size_t size, size_t more) const {
  const size_t growth = std::min(size + more, kLargestShare) - std::min(size, kLargestShare);
  if (more > 0 && growth == 0) return true;
  size_t all = growth, own = growth;
  for (const auto& [name, transfer] : transfers_) {
    const size_t weight =
        std::clamp(transfer.bytes->size(), api::Parcel::kPieceSize, kLargestShare);
    all += weight;
    if (name.first == owner) own += weight;
  }
  return all + own <= kCapacity;
}

Transfers::Transfer& Transfers::add(const Owner& owner, const std::string& id, Bytes bytes) {
  if (transfers_.empty()) sweep_timer_->set(loop_.now() + kPatience);
  return transfers_[{owner, id}] = {
             .bytes = share_large(std::move(bytes)), .began = loop_.now(), .used = loop_.now()};
}

void Transfers::sweep() {
  const RealTime now = loop_.now();
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const auto& [name, transfer] = *next++;
    if (now - transfer.used >= kPatience || now - transfer.began >= kLongest)
      drop(name.first, name.second);
  }
  if (!transfers_.empty()) sweep_timer_->set(now + kPatience / 4);
}

}  // namespace tercet::node
