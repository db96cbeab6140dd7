// Converts between an Engine's state and the ExportedCore of a backup. state_export.h adds the
// pages and the remembered keys.
#pragma once

#include "guest/replica/engine_state.h"
#include "guest/replica/exported_core.h"
#include "guest/replica/key_judge.h"

namespace tercet::replica {

// The result that a restored guest gets for each call that was open at its backup.
constexpr Response kUnknownAfterRestore{
    .body = "the guest was restored from a backup, so the outcome of this call is unknown"};

// The parts of an Engine that a backup reads.
struct ExportSource {
  const Supervisor& supervisor;
  Inbox::State untaken;  // The inbox, and behind it the batches that are parked.
  size_t parked_batches;
  const KeptRequests& kept;
  const OpenRequests& requests;
  const KeyJudge& keys;
  const EngineState::Plain& plain;
};

// It leaves out an ExportedLifecycle, and the calls' payloads.
ExportedCore core_for_backup(ExportSource source);

// Returns what Engine::open() takes. Requires: `exported` has been checked, and its process
// imported.
Bytes import_core(ExportedCore exported, KeyTable::State keys, Format format);

}  // namespace tercet::replica
