// A guest for large bodies. Each reply says how many requests it has taken, and the time.
//
//   /echo     replies with the request's body
//   /make/N   replies with N bytes
//   /forward  posts the body to the URL in the header X-To, and replies with the result
#include <stdio.h>

#include "tercet.h"

enum { kOpenCalls = 1024 };

static long long count;
static uint64_t callers[kOpenCalls];

static void reply(uint64_t request, int status, tercet_text body) {
  char headers[80];
  snprintf(headers, sizeof headers, "X-Count: %lld\r\nX-Now: %lld\r\n", count, tercet_now());
  if (tercet_reply(request, status, tercet_string(headers), body) == TERCET_TOO_LARGE)
    tercet_reply(request, 507, tercet_string(headers), TERCET_TEXT("too large"));
}

static void make(uint64_t request, size_t size) {
  char* body = malloc(size);
  if (!body) abort();
  memset(body, (int)('a' + count % 26), size);
  reply(request, 200, tercet_text_of(body, size));
  free(body);
}

static void forward(const tercet_event* event) {
  const int64_t call = tercet_call(TERCET_TEXT("POST"), tercet_header(event, "X-To"),
                                   TERCET_TEXT(""), event->body, 60000000000);
  if (call > 0) {
    callers[call % kOpenCalls] = event->id;
  } else {
    reply(event->id, 507, TERCET_TEXT("no call"));
  }
}

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_CALL_RESULT) {
      reply(callers[event.id % kOpenCalls], event.status ? (int)event.status : 599, event.body);
      continue;
    }
    ++count;
    if (strncmp(event.target.data, "/make/", 6) == 0) {
      make(event.id, strtoul(event.target.data + 6, NULL, 10));
    } else if (tercet_equals(event.target, "/forward")) {
      forward(&event);
    } else {
      reply(event.id, 200, event.body);
    }
  }
}
