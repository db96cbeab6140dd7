// The file that `tercet backup` writes. docs/formats.md has its layout.
//
// Its checksum finds accidents. Anybody can forge one, so a restore hands its settings and its
// module to the cluster as those of any deployment, and its state to the process that checks that.
#pragma once

#include "cluster/api/requests.h"
#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::api {

struct BackupFile {
  // With the settings that a tenant may choose. Its hosts, gateway and timing belong to a cluster.
  static BackupFile of(const GuestSpec& spec, Bytes wasm, Bytes state);

  // Whether it is meant to be one, whole or not.
  static bool is_one(ByteView file);
  static Result<BackupFile> parse(ByteView file);
  Bytes print() const;

  DeployRequest settings;  // It names no tenant, and holds no caller's token:
  Provenance provenance;   // this stands for both.
  Bytes wasm;
  Bytes state;  // From Replica::export_state().
};

}  // namespace tercet::api
