// What wakes a guest: a request, the result of a call, a timer that is due, or the word to save.
#pragma once

#include <cstdint>

#include "common/base/bytes.h"
#include "common/base/fields.h"

namespace tercet::guest {

struct GuestEvent {
  uint64_t id = 0;    // The number by which the guest knows the request or the call.
  SharedBytes input;  // One encoded Input. Empty for the word to save, and for those below.

  static GuestEvent timer() { return {UINT64_MAX}; }
  bool is_timer() const { return id == UINT64_MAX; }
  static GuestEvent work_query() { return {UINT64_MAX - 1}; }  // See UnmarkedWork.
  bool is_work_query() const { return id == UINT64_MAX - 1; }
  // These two stop and start a RuntimeTimer.
  static GuestEvent rest_query() { return {UINT64_MAX - 2}; }
  bool is_rest_query() const { return id == UINT64_MAX - 2; }
  static GuestEvent woken() { return {UINT64_MAX - 3}; }
  bool is_woken() const { return id == UINT64_MAX - 3; }

  TERCET_FIELDS(id, input)
};

}  // namespace tercet::guest
