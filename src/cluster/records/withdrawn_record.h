// What a key under keys::kWithdrawn holds, encoded. See controller/past/withdrawals.h.
//
// Under an old copy of etcd it may be changed before the node that knows better is back. So each
// part has its own version, and two copies merge to the same record in either order.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/fields.h"
#include "common/base/ids.h"

namespace tercet::cluster {

struct SettingPrint {
  uint32_t slot = 0;  // Settings that replace each other have the same.
  uint64_t value = 0;

  auto operator<=>(const SettingPrint&) const = default;
  TERCET_FIELDS(slot, value)
};

struct WithdrawnRecord {
  static constexpr ptrdiff_t kMostOfEachKind = 1024;  // Withdrawn, and not.

  struct KnownSetting {
    uint64_t version = 0;
    bool is_withdrawn = false;
    SettingPrint print;

    auto operator<=>(const KnownSetting&) const = default;
    TERCET_FIELDS(version, is_withdrawn, print)
  };

  struct LastToken {
    uint64_t version = 0;
    std::string hash;
    GuestId guest;
    bool is_certain = false;  // No leader of an earlier release can have replaced it since.

    auto operator<=>(const LastToken&) const = default;
    TERCET_FIELDS(version, hash, guest, is_certain)
  };

  std::vector<KnownSetting> settings;  // Newest first.
  LastToken token;

  // Null if it is not known.
  const KnownSetting* find(const SettingPrint& print) const;
  bool has_withdrawn(const SettingPrint& print) const;
  // Then it may have forgotten older withdrawals.
  bool is_full() const;
  uint64_t newest_version() const;
  void merge(const WithdrawnRecord& other);
  // A shorter form, if it only has what a guest had when it was stopped.
  std::optional<Bytes> as_prints() const;
  static WithdrawnRecord from_prints(ByteView prints);

  TERCET_FIELDS(settings, token)
};

}  // namespace tercet::cluster
