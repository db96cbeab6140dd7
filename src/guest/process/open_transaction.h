// What the host knows of the transaction that a program has open.
//
// The problem: a transaction is a list of writes in the guest's memory, which a crash drops. In a
// runtime with threads of its own, such as Go's, any of them may reply or call meanwhile, and the
// transaction's own may block. So that runtime says where its transactions begin, write and end.
//
// Invariants:
// - No call leaves while a transaction is open, and no reply of a server once it has written.
// - A transaction in whose midst another program has had the store does not commit.
#pragma once

#include <cstdint>

#include "common/base/fields.h"

namespace tercet::guest {

class OpenTransaction {
 public:
  // tercet_transaction_stage.
  enum class Stage : uint8_t { kNone, kReading, kWriting };

  void mark(Stage stage) {
    if (stage == Stage::kNone) *this = {};
    stage_ = stage;
  }
  bool is_open() const { return stage_ != Stage::kNone; }
  bool has_written() const { return stage_ == Stage::kWriting; }

  // Another thread's reply waits for its end. But if the program then has nothing left to run, the
  // transaction may itself be waiting for that write. It goes through, and its client gets 502.
  bool holds_replies() const { return has_written() && !has_blocked_; }
  void on_program_blocked() { has_blocked_ = has_written(); }

  void on_other_programs_turn() { is_stale_ = is_open(); }
  bool is_stale() const { return is_stale_; }

  bool operator==(const OpenTransaction&) const = default;
  TERCET_FIELDS(stage_, has_blocked_, is_stale_)

 private:
  Stage stage_ = Stage::kNone;
  bool has_blocked_ = false;
  bool is_stale_ = false;
};

}  // namespace tercet::guest
