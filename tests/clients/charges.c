// Takes charges as Stripe's API does, and counts how often it has taken each.
//
//   POST /v1/charges    with the form field description=NUMBER
//   POST /v1/refunds    likewise, but it is never answered
//   POST /hold          likewise, but it is answered at the next /release
//   POST /echo          answers with its body
//   GET  /client        answers with its X-Forwarded-For
//   GET  /counts        a line "NUMBER COUNT" for each that it has taken
//   POST /v1/topups     traps
//   POST /v1/payouts    ends the program
#include <stdio.h>

#include "tercet.h"

enum { kNumbers = 1 << 20, kMostHeld = 64 };

static uint32_t counts[kNumbers];
static char text[1 << 20];
static uint64_t held[kMostHeld];
static size_t held_count;

static void reply(const tercet_event* request, int status) {
  tercet_reply(request->id, status, TERCET_TEXT("Content-Type: application/json\r\n"),
               tercet_string(text));
}

static unsigned long count(const tercet_event* request) {
  const char* field = strstr(request->body.data, "description=");
  const unsigned long number = field ? strtoul(strchr(field, '=') + 1, NULL, 10) : kNumbers;
  if (number >= kNumbers) __builtin_trap();
  ++counts[number];
  return number;
}

static void charge(const tercet_event* request) {
  snprintf(text, sizeof text, "{\"object\":\"charge\",\"description\":\"%lu\"}", count(request));
  reply(request, 200);
}

static void hold(const tercet_event* request) {
  if (held_count == kMostHeld) __builtin_trap();
  count(request);
  held[held_count++] = request->id;
}

static void release(const tercet_event* request) {
  while (held_count > 0) tercet_reply(held[--held_count], 200, TERCET_TEXT(""), TERCET_TEXT(""));
  tercet_reply(request->id, 200, TERCET_TEXT(""), TERCET_TEXT(""));
}

static void echo(const tercet_event* request) {
  tercet_reply(request->id, 200, TERCET_TEXT(""), request->body);
}

static void list_counts(const tercet_event* request) {
  size_t size = 0;
  text[0] = '\0';
  for (unsigned number = 0; number < kNumbers && size < sizeof text; ++number) {
    if (counts[number] == 0) continue;
    size += (size_t)snprintf(text + size, sizeof text - size, "%u %u\n", number, counts[number]);
  }
  reply(request, 200);
}

static void redirect(const tercet_event* request) {
  tercet_reply(request->id, 200, TERCET_TEXT("X-Accel-Redirect: /g/shop/counts\r\n"),
               TERCET_TEXT("its own"));
}

// As many lines of headers as fit, each of which a gateway writes with one more space.
static void send_many_headers(const tercet_event* request) {
  for (size_t at = 0; at < 16 << 10; at += 4) memcpy(text + at, "a:\r\n", 4);
  tercet_reply(request->id, 200, tercet_text_of(text, 16 << 10), TERCET_TEXT(""));
}

static void send_long_name(const tercet_event* request) {
  memset(text, 'a', 256);
  strcpy(text + 256, ": b\r\n");
  tercet_reply(request->id, 200, tercet_string(text), TERCET_TEXT(""));
}

int main(void) {
  tercet_event request;
  while (tercet_next(&request, TERCET_FOREVER)) {
    if (tercet_equals(request.target, "/v1/charges")) charge(&request);
    if (tercet_equals(request.target, "/v1/refunds")) count(&request);
    if (tercet_equals(request.target, "/hold")) hold(&request);
    if (tercet_equals(request.target, "/release")) release(&request);
    if (tercet_equals(request.target, "/echo")) echo(&request);
    if (tercet_equals(request.target, "/client"))
      tercet_reply(request.id, 200, TERCET_TEXT(""), tercet_header(&request, "X-Forwarded-For"));
    if (tercet_equals(request.target, "/counts")) list_counts(&request);
    if (tercet_equals(request.target, "/redirect")) redirect(&request);
    if (tercet_equals(request.target, "/headers")) send_many_headers(&request);
    if (tercet_equals(request.target, "/long-name")) send_long_name(&request);
    if (tercet_equals(request.target, "/v1/topups")) __builtin_trap();
    if (tercet_equals(request.target, "/v1/payouts")) return 0;
  }
}
