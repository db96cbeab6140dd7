#include "gateway/front/file_ticket.h"

#include <openssl/crypto.h>

#include <charconv>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::front {
namespace {

std::string ticket_of_second(ByteView key, int64_t second) {
  return std::to_string(second) + "." + to_hex(keyed_hash(key, encode(second)));
}

}  // namespace

Bytes file_ticket_key(ByteView log_key, GuestId guest) {
  return keyed_hash(log_key, encode(guest, ByteView("file tickets")));
}

std::string make_file_ticket(ByteView key, WallTime now) {
  return ticket_of_second(key, now.time_since_epoch() / 1s);
}

bool is_file_ticket(ByteView ticket, ByteView key, WallTime now) {
  int64_t made = 0;
  std::from_chars(ticket.begin(), ticket.end(), made);
  const int64_t second = now.time_since_epoch() / 1s, life = kFileTicketLife / 1s;
  if (key.empty() || made < second - life || made > second + life) return false;
  const std::string expected = ticket_of_second(key, made);
  return ticket.size() == expected.size() &&
         CRYPTO_memcmp(ticket.data(), expected.data(), ticket.size()) == 0;
}

}  // namespace tercet::front
