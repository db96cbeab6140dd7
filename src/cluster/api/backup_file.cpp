#include "cluster/api/backup_file.h"

#include <algorithm>

#include "cluster/api/archive.h"
#include "common/base/codec.h"
#include "common/base/compression.h"
#include "common/base/hash.h"
#include "common/base/json.h"
#include "common/model/caller_identity.h"

namespace tercet::api {
namespace {

constexpr ByteView kMagic = "TercetBk";
// A backup of format 2 is one of format 3 that lacks some optional parts.
constexpr uint32_t kOldestBackupFormat = number_of(Format::kSecond);
constexpr uint32_t kNewestFormat = number_of(Format::kSixth);
constexpr size_t kChecksumSize = 32;
constexpr size_t kMaxSettingsSize = 512 << 10;

struct BackupBody {
  ByteView settings;  // Both are JSON, so that a later build can add members.
  ByteView provenance;
  ByteView wasm;  // Compressed.
  ByteView state;

  TERCET_FIELDS(settings, provenance, wasm, state)
};

Result<BackupFile> unpack(ByteView bytes, Format format) {
  const auto body = decode<BackupBody>(bytes);
  if (!body || body->state.empty() ||
      body->settings.size() + body->provenance.size() > kMaxSettingsSize) {
    return fail("its parts do not fit together");
  }
  auto settings = json::parse<DeployRequest>(body->settings);
  TERCET_TRY(settings);
  auto provenance = json::parse<Provenance>(body->provenance);
  TERCET_TRY(provenance);
  provenance->former_name = settings->name;
  auto wasm = decompress(body->wasm, kMaxModuleSize);
  TERCET_TRY(wasm);
  return BackupFile{std::move(*settings), std::move(*provenance), std::move(*wasm),
                    Bytes(body->state), format};
}

}  // namespace

BackupFile BackupFile::of(const GuestSpec& spec, Bytes wasm, Bytes state) {
  DeployRequest settings;
  settings.name = spec.name;
  settings.env = spec.env;
  settings.mips = spec.mips;
  settings.memory_mib = spec.memory_mib;
  settings.data_mib = spec.data_mib;
  settings.data_path = spec.data_path;
  settings.rate_limit = spec.rate_limit;
  settings.bandwidth_mib = spec.bandwidth_mib;
  settings.key_limit = spec.key_limit;
  settings.key_history = spec.key_history;
  settings.key_lifetime_s = to_seconds(spec.key_lifetime);
  settings.allowed_calls = spec.allowed_calls;
  settings.idempotent_origins = spec.idempotent_origins.value;
  const KeyHeaders headers = key_headers_of(spec);
  settings.credential_headers = headers.compared;
  settings.ignored_headers = headers.ignored;
  settings.key_scope = headers.scope;
  settings.host_name = spec.host_name;
  settings.restart_on_crash = spec.restart_on_crash;
  settings.listen = spec.listen;
  settings.replicas = spec.asks_for_four_replicas.value ? kMostSeats : kSeats;
  settings.machine_code = spec.machine_code.value;
  settings.shard = spec.shard.value;
  settings.protect = spec.protect;
  settings.archive = kArchiveModes[spec.archive.value.holds_replies ? 1 : 0];
  settings.retention_hours = spec.archive.value.retention / 1h;
  const CallSettings& calls = spec.calls.value;
  if (calls.open_calls != CallSettings::kUsualOpenCalls)
    settings.partners.open_calls = calls.open_calls;
  if (spec.calls.value.overlap) settings.partners.overlap = true;
  if (!calls.feed.value.empty()) settings.partners.feed = calls.feed.value;
  if (calls.reply_timeout) settings.partners.reply_timeout_s = to_seconds(*calls.reply_timeout);
  Provenance provenance{spec.tenant, spec.caller_token_hash, calls.public_only};
  provenance.former_name = spec.name;
  if (spec.archive.value.hold == Hold::kSalvage) provenance.salvaged = instance_of(spec);
  for (const GuestSecret& secret : spec.secrets.value) provenance.secrets.push_back(secret.label());
  return {std::move(settings), std::move(provenance), std::move(wasm), std::move(state)};
}

bool BackupFile::is_one(ByteView file) { return file.starts_with(kMagic); }

Result<BackupFile> BackupFile::parse(ByteView file) {
  if (!is_one(file)) return fail("it is not a backup that `tercet backup` wrote");
  const ByteView covered =
      file.substr(0, std::max(file.size(), kMagic.size() + kChecksumSize) - kChecksumSize);
  if (sha256(covered) != file.substr(covered.size())) {
    return fail(
        "it is damaged or cut off, for its checksum is wrong: copy it again, or use another");
  }
  Decoder decoder(covered.substr(kMagic.size()));
  const auto format = decoder.take<uint32_t>();
  if (format < kOldestBackupFormat || format > kNewestFormat) {
    return fail("it is of format {}, and this build reads {} to {}: use the build that wrote it",
                format, kOldestBackupFormat, kNewestFormat);
  }
  return unpack(decoder.rest(), std::max(static_cast<Format>(format), kOldestLabel))
      .map_error([](const Error& error) { return Error{"it is malformed: " + error.message}; });
}

// The state is a BackupBody's last field, so all else goes in front of it.
Bytes BackupFile::print() && {
  Bytes head(kMagic);
  encode_to(head, number_of(format), json::print(settings), json::print(provenance), compress(wasm),
            state.size());
  Bytes file = std::move(state);
  file.insert(0, head);
  file += sha256(file);
  return file;
}

}  // namespace tercet::api
