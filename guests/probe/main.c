// The receiver of the timing attack: it tells its client what its own clock saw.
#include "common/burn.h"
#include "common/json_writer.h"
#include "common/setting.h"
#include "tercet.h"

static const int64_t kCallTimeout = 5000000000;

typedef struct {
  uint64_t request;  // Requests count from 1, so this is also `seq`.
  int64_t taken_at;
  int64_t call;  // 0 if there is none.
  int64_t called_at;
} Observation;

// As many as the host lets a guest have calls in flight.
static Observation awaiting[256];
static size_t awaiting_count;

static void report(const Observation* observation, int64_t now, uint32_t call_status) {
  char reply[160];
  char* end = put_number(PUT(reply, "{\"seq\":"), observation->request);
  end = PUT_FIELD(end, "now_ns", observation->taken_at);
  if (observation->call) {
    end = PUT_FIELD(end, "call_ns", now - observation->called_at);
    end = PUT_FIELD(end, "call_status", call_status);
  }
  reply_json(observation->request, 200, reply, end);
}

static void start_call(Observation observation, const char* url) {
  observation.called_at = tercet_now();
  observation.call = tercet_call(TERCET_TEXT("GET"), tercet_string(url), TERCET_TEXT(""),
                                 TERCET_TEXT(""), kCallTimeout);
  if (observation.call > 0) {
    awaiting[awaiting_count++] = observation;
  } else {
    report(&observation, observation.called_at, 0);
  }
}

static void finish_call(const tercet_event* result, int64_t now) {
  Observation* observation = awaiting;
  while ((uint64_t)observation->call != result->id) ++observation;
  report(observation, now, result->status);
  *observation = awaiting[--awaiting_count];
}

int main(void) {
  const uint64_t work = setting("WORK", 0, 0, UINT64_MAX);
  const char* const call_url = getenv("CALL_URL");
  const char* const call_for = getenv("CALL_FOR");

  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER)) {
    const int64_t now = tercet_now();
    if (event.kind == TERCET_CALL_RESULT) {
      finish_call(&event, now);
      continue;
    }
    const Observation observation = {.request = event.id, .taken_at = now};
    burn(work);
    if (call_url && (!call_for || strcmp(event.target.data, call_for) == 0)) {
      start_call(observation, call_url);
    } else {
      report(&observation, now, 0);
    }
  }
}
