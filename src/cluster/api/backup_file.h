// The file that `tercet backup` writes. docs/formats.md has its layout.
//
// Its checksum finds accidents. Anybody can forge one, so a restore hands its settings and its
// module to the cluster as those of any deployment, and its state to the process that checks that.
#pragma once

#include "cluster/api/requests.h"
#include "common/base/bytes.h"
#include "common/base/format.h"
#include "common/base/result.h"

namespace tercet::api {

struct BackupFile {
  // The most that a file has beside its state: a module that does not compress, and settings.
  static constexpr size_t kMaxWrapping = kMaxModuleSize + (1 << 20);

  // With the settings that a tenant may choose. Its hosts, gateway and timing belong to a cluster.
  static BackupFile of(const GuestSpec& spec, Bytes wasm, Bytes state);

  // Whether it is meant to be one, whole or not.
  static bool is_one(ByteView file);
  static Result<BackupFile> parse(ByteView file);
  // The file is made in the buffer of `state`, with no copy if that has kMaxWrapping to spare.
  Bytes print() &&;

  DeployRequest settings;  // It names no tenant, and holds no caller's token:
  Provenance provenance;   // this stands for both.
  Bytes wasm;
  Bytes state;                   // From Replica::export_state().
  Format format = kOldestLabel;  // That its state needs.
};

}  // namespace tercet::api
