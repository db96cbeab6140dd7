// Asks an issuer before approving a charge: an outbound call, and a reply that is given later.
#include "common/json_reader.h"
#include "common/json_writer.h"
#include "common/setting.h"
#include "tercet.h"

typedef struct Charge {
  uint64_t request;
  uint64_t card;
  uint64_t amount;
  uint64_t call;
  struct Charge* next;
} Charge;

static const char* issuer_url;
static int64_t timeout_ns;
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

static void ask_issuer(const tercet_event* request) {
  Charge charge = {request->id, JSON_NOT_INTEGER, JSON_NOT_INTEGER, .next = awaiting};
  if (!json_read_object(request->body, find_field, &charge) || charge.card == JSON_NOT_INTEGER ||
      charge.amount == JSON_NOT_INTEGER) {
    refuse(request->id, 400, "malformed_body");
    return;
  }
  const int64_t call =
      tercet_call(TERCET_TEXT("POST"), tercet_string(issuer_url),
                  TERCET_TEXT("Content-Type: application/json\r\n"), request->body, timeout_ns);
  if (call < 0) {
    refuse(request->id, 502, "cannot_call_issuer");
    return;
  }
  charge.call = call;
  awaiting = malloc(sizeof charge);
  *awaiting = charge;
}

static void hear_issuer(const tercet_event* result) {
  Charge** link = &awaiting;
  while ((*link)->call != result->id) link = &(*link)->next;
  Charge* const charge = *link;
  *link = charge->next;

  const int status = result->status == 200 ? 200 : result->status / 100 == 4 ? 402 : 502;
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

  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER)) {
    if (event.kind == TERCET_CALL_RESULT) {
      hear_issuer(&event);
    } else if (tercet_equals(event.method, "POST") && tercet_equals(event.target, "/charge")) {
      ask_issuer(&event);
    } else if (tercet_equals(event.method, "GET") && tercet_equals(event.target, "/approved")) {
      char reply[64];
      reply_json(event.id, 200, reply, put_number(PUT(reply, "{\"approved\":"), approved));
    } else {
      refuse(event.id, 404, "unknown_path");
    }
  }
}
