// How format 5 judges whether a program has work in hand that a request or a timer began, and that
// nobody has marked.
//
// The problem: a handler replies 202, and a goroutine of its sleeps for 10 s before it books. The
// host sees only a wait with a timeout, as it would for a ticker that never ends.
//
// So the program's runtime says which it is. One that cannot keep count, as Go's, is asked by an
// event, and its answer holds until it next wakes. A program on the bare interface has no runtime:
// if it began by waiting with no timeout, it has no ticker, and so any later timeout is for work.
// If it had made no call by then, it has no job at all.
#pragma once

#include <cstdint>

#include "common/base/fields.h"

namespace tercet::guest {

class UnmarkedWork {
 public:
  bool may_exist() const { return state_ != State::kNone; }
  bool must_ask() const { return state_ == State::kUnknown; }
  bool is_near() const { return state_ == State::kSome; }
  bool is_reported() const { return is_near() && source_ == Source::kReports; }
  bool has_no_jobs() const { return source_ == Source::kTimeouts && !has_called_at_start_; }
  // Whether there is some that cannot be a job's pause between two calls.
  bool is_certain() const {
    return state_ == State::kSome && (source_ != Source::kTimeouts || has_no_jobs());
  }

  // `report` is a tercet_work_report.
  void on_report(uint64_t report) {
    state_ = report == 0 ? State::kNone : report == 1 ? State::kSome : State::kUnknown;
    if (report == 3) state_ = State::kOnlyDistant;
    if (source_ != Source::kAnswers) source_ = must_ask() ? Source::kAnswers : Source::kReports;
  }
  // A program that marks its work, or asks to hear of upgrades, looks after its own timeouts.
  void ignore_timeouts() {
    if (source_ <= Source::kTimeouts) on_report(0);
  }
  // Of the bare interface. A poll is no wait.
  void on_wait(bool has_timeout) {
    if (source_ == Source::kUnseen) source_ = has_timeout ? Source::kReports : Source::kTimeouts;
    if (source_ == Source::kTimeouts) state_ = has_timeout ? State::kSome : State::kNone;
  }
  void on_call() { has_called_at_start_ |= source_ == Source::kUnseen; }
  void on_waking() {
    if (source_ == Source::kAnswers) state_ = State::kUnknown;
  }
  void on_asked() { state_ = State::kSome; }

  bool operator==(const UnmarkedWork&) const = default;
  TERCET_FIELDS(source_, state_, has_called_at_start_)

 private:
  enum class Source : uint8_t { kUnseen, kTimeouts, kReports, kAnswers };
  enum class State : uint8_t { kNone, kSome, kUnknown, kOnlyDistant };

  Source source_ = Source::kUnseen;
  State state_ = State::kNone;
  bool has_called_at_start_ = false;
};

}  // namespace tercet::guest
