// What keeps a program from rest.
//
// The problem: a handler replies 202, charges a card, sleeps for a second, and then books the
// charge. A host sees only calls, commits and waits, so it cannot tell that sleep from a ticker's.
// If it guesses wrongly and drops the memory, or fails the commit, the charge is never booked.
//
// So it does not guess. A program is *at rest* when it waits for input with no timeout, and has no
// open request, call or marked work. It can then do nothing until its next input, in any language.
//
// Invariants:
// - Memory is dropped only at rest, after a crash, or on the word of the program or its tenant.
// - A program *owes* from the result of a call that may write until it next rests. A commit that it
//   makes meanwhile does not fail for lack of room, but waits.
#pragma once

namespace tercet::replica {

struct Unrest {
  bool waits_for_room = false;
  bool has_request = false;
  bool has_marked_work = false;
  bool is_running = false;  // Or it only polls, or sleeps where no input can wake it.
  bool has_call = false;    // Or a result that it has yet to read.
  bool has_task = false;    // Its runtime has reported a timeout or a task that is pending.
  bool has_timeout = false;

  bool operator==(const Unrest&) const = default;
  bool any() const { return *this != Unrest{}; }
  bool is_only_a_timeout() const { return *this == Unrest{.has_timeout = true}; }
};

}  // namespace tercet::replica
