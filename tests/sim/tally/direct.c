#include "transport.h"

const size_t kOwnVariablesSize = 0;

bool next_event(tercet_event* event, int64_t timeout) {
  return next_of_tercets_events(event, timeout);
}

void send_reply(uint64_t request, const void* body, size_t size) {
  tercet_reply(request, 200, TERCET_TEXT(""), tercet_text_of(body, size));
}
