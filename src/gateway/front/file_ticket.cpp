#include "gateway/front/file_ticket.h"

#include <openssl/crypto.h>

#include <charconv>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::front {
namespace {

// SECOND.SIGNATURE~PURPOSE
std::string sign_ticket(ByteView key, int64_t second, ByteView purpose) {
  return fmt::format("{}.{}~{}", second, to_hex(keyed_hash(key, encode(second).append(purpose))),
                     purpose);
}

ByteView purpose_in(ByteView ticket) {
  const size_t mark = ticket.find('~');
  return mark == ByteView::npos ? "" : ticket.substr(mark + 1);
}

}  // namespace

Bytes file_ticket_key(ByteView log_key, GuestId guest) {
  return keyed_hash(log_key, encode(guest, ByteView("file tickets")));
}

std::string make_file_ticket(ByteView key, WallTime now, const FilePurpose& purpose) {
  return sign_ticket(key, now.time_since_epoch() / 1s, purpose.text());
}

bool is_file_ticket(ByteView ticket, ByteView key, WallTime now) {
  int64_t made = 0;
  std::from_chars(ticket.begin(), ticket.end(), made);
  const int64_t second = now.time_since_epoch() / 1s, life = kFileTicketLife / 1s;
  if (key.empty() || made < second - life || made > second + life) return false;
  const std::string expected = sign_ticket(key, made, purpose_in(ticket));
  return ticket.size() == expected.size() &&
         CRYPTO_memcmp(ticket.data(), expected.data(), ticket.size()) == 0;
}

bool ticket_allows(ByteView ticket, ByteView order) {
  const std::optional<FileOrder> decoded = decode<FileOrder>(order);
  return decoded && FilePurpose::of(*decoded).text() == purpose_in(ticket);
}

}  // namespace tercet::front
