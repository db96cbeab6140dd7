// Asks an issuer before approving a charge: an outbound call, a safe retry, and a reply that is
// given later.
#include <unistd.h>

#include "common/json_reader.h"
#include "common/json_writer.h"
#include "common/setting.h"
#include "tercet.h"

typedef struct Charge {
  uint64_t request;
  uint64_t card;
  uint64_t amount;
  uint64_t call;
  uint64_t attempts;
  struct Charge* next;
  char headers[96];
  size_t body_size;
  char body[];
} Charge;

static const char* issuer_url;
static int64_t timeout_ns;
static uint64_t max_attempts;
static Charge* awaiting;
static uint64_t approved;

static uint64_t* find_field(uint64_t name, void* context) {
  Charge* charge = context;
  return name == WORD("card") ? &charge->card : name == WORD("amount") ? &charge->amount : NULL;
}

static void refuse(uint64_t request, int status, const char* error) {
  char reply[64];
  reply_json(request, status, reply, PUT(stpcpy(PUT(reply, "{\"error\":\""), error), "\""));
}

// Tercet gives each call a key of its own, so the issuer would take a retry for a second charge.
// One key for all attempts tells it otherwise. It is random, so no other guest can have it.
// A key also lets a gateway send the call again, so ATTEMPTS is only for an issuer that honours it.
static void write_headers(Charge* charge) {
  char* end = stpcpy(charge->headers, "Content-Type: application/json\r\n");
  if (max_attempts == 1) return;
  unsigned char entropy[16];
  if (getentropy(entropy, sizeof entropy) != 0) abort();
  end = stpcpy(end, "Idempotency-Key: \"");
  for (size_t digit = 0; digit < 2 * sizeof entropy; ++digit) {
    *end++ = "0123456789abcdef"[entropy[digit / 2] >> digit % 2 * 4 & 15];
  }
  stpcpy(end, "\"\r\n");
}

static bool ask_issuer(Charge* charge) {
  const int64_t call =
      tercet_call(TERCET_TEXT("POST"), tercet_string(issuer_url), tercet_string(charge->headers),
                  tercet_text_of(charge->body, charge->body_size), timeout_ns);
  if (call < 0) return false;
  charge->call = call;
  ++charge->attempts;
  charge->next = awaiting;
  awaiting = charge;
  return true;
}

static void take_charge(const tercet_event* request) {
  Charge fields = {request->id, JSON_NOT_INTEGER, JSON_NOT_INTEGER,
                   .body_size = request->body.size};
  if (!json_read_object(request->body, find_field, &fields) || fields.card == JSON_NOT_INTEGER ||
      fields.amount == JSON_NOT_INTEGER) {
    refuse(request->id, 400, "malformed_body");
    return;
  }
  Charge* const charge = malloc(sizeof fields + fields.body_size);
  if (charge) {
    *charge = fields;
    memcpy(charge->body, request->body.data, fields.body_size);
    write_headers(charge);
    if (ask_issuer(charge)) return;
  }
  refuse(request->id, 502, "cannot_call_issuer");
  free(charge);
}

static bool is_replay(const tercet_event* result) {
  return tercet_equals(tercet_header(result, "Idempotent-Replayed"), "true");
}

// These say "not now" or "still at work", and nothing of the card.
static bool is_undecided(uint32_t status) {
  return status == 0 || status == 408 || status == 409 || status == 425 || status == 429 ||
         status >= 500;
}

static void hear_issuer(const tercet_event* result) {
  Charge** link = &awaiting;
  while (*link && (*link)->call != result->id) link = &(*link)->next;
  Charge* const charge = *link;
  if (!charge) return;  // An earlier program made that call.
  *link = charge->next;

  // An earlier attempt may have been carried out. A refusal of a later one, such as 409 or 422 for
  // a key in use, says nothing of that unless it is a replay.
  const bool is_in_doubt = charge->attempts > 1 && result->status >= 400 && !is_replay(result);
  const bool unsettled = is_undecided(result->status) || is_in_doubt;
  // A card that has been declined is not tried again and again.
  const bool may_retry = unsettled && result->status != 402 && charge->attempts < max_attempts;
  if (may_retry && ask_issuer(charge)) return;

  const int status = result->status == 200                     ? 200
                     : !unsettled && result->status / 100 == 4 ? 402
                                                               : 502;
  if (status == 200) approved += charge->amount;
  char reply[96];
  char* end = PUT(reply, "{\"outcome\":\"");
  end = stpcpy(end, status == 200 ? "approved" : status == 402 ? "declined" : "issuer_failed");
  end = PUT(end, "\"");
  reply_json(charge->request, status, reply, PUT_FIELD(end, "issuer_status", result->status));
  free(charge);
}

int main(void) {
  issuer_url = getenv("ISSUER_URL");
  if (!issuer_url) give_up("ISSUER_URL", " is not set: deploy with --env ISSUER_URL=...\n");
  timeout_ns = setting("TIMEOUT_MS", 2000, 1, 60000) * 1000000;
  max_attempts = setting("ATTEMPTS", 1, 1, 10);

  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER)) {
    if (event.kind == TERCET_CALL_RESULT) {
      hear_issuer(&event);
    } else if (tercet_equals(event.method, "POST") && tercet_equals(event.target, "/charge")) {
      take_charge(&event);
    } else if (tercet_equals(event.method, "GET") && tercet_equals(event.target, "/approved")) {
      char reply[64];
      reply_json(event.id, 200, reply, put_number(PUT(reply, "{\"approved\":"), approved));
    } else {
      refuse(event.id, 404, "unknown_path");
    }
  }
}
