// The origins in a guest's settings, parsed once. A guest may list thousands and make 10,000 calls
// a second, and each call is judged on the loop that all guests share.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "common/spec/spec.h"
#include "platform/os/address.h"

namespace tercet::front {

class AllowedOrigins {
 public:
  struct Leave {
    std::string spelling;  // The tenant's own, if it has named this very origin.
    bool is_public_only = true;
  };

  explicit AllowedOrigins(const GuestSpec& spec);

  // Whether it still gives the answers of `spec`, for calls that are inherited or are not.
  bool is_current(const GuestSpec& spec, bool for_inherited) const;

  // Empty if the guest may not call it. A call that was made at `inherited`, under an earlier
  // gateway, may also go where it was allowed then.
  std::optional<Leave> leave_for(const net::Origin& origin, bool is_sibling,
                                 std::optional<VirtualTime> inherited) const;
  // Whether it may call outside origins that its tenant has not named.
  bool has_a_class() const { return has_a_class_; }
  // Empty unless the origin of that URL is declared to honour keys.
  std::optional<ByteView> key_header_for(ByteView url) const;

 private:
  // Whether it is secure, its host, and its port. A class has a star for the start of its host, or
  // no port.
  using Place = std::tuple<bool, std::string, std::optional<uint16_t>>;
  struct Rule {
    std::string spelling;
    std::optional<VirtualTime> until;  // Of a former origin.
    bool is_public_only = false;
    bool names_siblings = false;
  };

  void add(ByteView text, std::optional<VirtualTime> until, bool is_public_only);

  std::vector<std::string> allowed_;
  std::vector<std::string> public_only_;
  std::vector<std::string> idempotent_;
  std::vector<FormerOrigin> former_;

  std::map<Place, std::vector<Rule>> rules_;
  std::map<Place, Bytes> key_headers_;
  bool has_a_class_ = false;
};

// Those of the guests that have made calls of late.
class KnownOrigins {
 public:
  // It lasts until this is asked again.
  const AllowedOrigins& of(const GuestSpec& spec, bool for_inherited, RealTime now);
  uint64_t times_parsed() const { return times_parsed_; }

 private:
  struct Known {
    AllowedOrigins origins;
    RealTime last_used;
  };

  std::map<GuestId, Known> known_;
  RealTime tidied_at_;
  uint64_t times_parsed_ = 0;
};

}  // namespace tercet::front
