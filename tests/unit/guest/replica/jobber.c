// Replies at once, and works afterwards. It logs "booked" at the end of each chain of calls.
//
//   /chain N  makes N calls, one after another    /timer N  logs "fired" in N seconds
//   /hook     sends a webhook                     /keep N   takes N MiB for good, or crashes
//   /put      stores a key                        /nap N    logs "booked" after N idle seconds
//   /fill     fills the store                     /send     calls, though the store be full
//   /record   adds 20 kB to it                    /ask N    replies after a chain, and makes 3 more
//   /charge   calls and adds that, or logs "no room"
//   /doze     sleeps for 10 ms                    /drip N   calls after each of N idle seconds
//   /lock     is exclusive until a chain ends     /hold     is never answered
//   /get      makes a call that only reads
//   /gather N is answered by the timer "batch", which it sets for N seconds from now
//   /pay N    does the same after a call
//
// With RUNTIME it says that it has nothing to save, and with SAVES it asks to stop, as the SDKs do.
// With GREETS=N it begins a chain as it starts. With TELLS it logs two secrets before "booked".
// With LOOKS it looks for a timer each millisecond, and with DEAF never.
#include <time.h>

#include "tercet_timers.h"

static long links_left[1 << 16];
static void* volatile kept;
static int64_t nap = TERCET_FOREVER;
static bool is_charge[1 << 16];
static uint64_t asker;
static long drips;
static uint64_t gathered[64], payer_of[1 << 16];
static int gathered_count;
static long batch_seconds;

static int64_t call_bank(const char* headers) {
  return tercet_call(TERCET_TEXT("POST"), TERCET_TEXT("http://bank/"), tercet_string(headers),
                     TERCET_TEXT(""), 60000000000);
}

static bool add_record(void) {
  static const char kRecord[20000];
  const int64_t key = tercet_now();
  tercet_put(tercet_text_of((const char*)&key, sizeof key),
             tercet_text_of(kRecord, sizeof kRecord));
  return tercet_commit() == 0;
}

static char secret_letter(const char* name) {
  char letter = '-';
  tercet_secret(name, &letter, 1);
  return letter;
}

static void end_chain(void) {
  if (getenv("TELLS")) dprintf(1, "a=%c b=%c\n", secret_letter("a"), secret_letter("b"));
  dprintf(1, "booked\n");
  tercet_mark_exclusive(false);
}

static void go_on(long links) {
  if (links == 0 && asker) {
    tercet_reply(asker, 200, TERCET_TEXT(""), TERCET_TEXT(""));
    asker = 0;
    links = 3;
  }
  if (links == 0) return end_chain();
  const int64_t call = call_bank("");
  if (call < 0) abort();
  links_left[call] = links;
}

static void gather(uint64_t request) {
  gathered[gathered_count++] = request;
  tercet_set_timer(TERCET_TEXT("batch"), (time(NULL) + batch_seconds) * 1000000000,
                   TERCET_TEXT(""));
  if (tercet_commit() != 0) abort();
}

static void run_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  const bool is_batch = tercet_equals(timer.name, "batch");
  if (tercet_commit() != 0) return;
  dprintf(1, "fired\n");
  while (is_batch && gathered_count > 0)
    tercet_reply(gathered[--gathered_count], 200, TERCET_TEXT(""), TERCET_TEXT(""));
}

static void serve(const tercet_event* request) {
  const long number = strtol(request->body.data, NULL, 10);
  if (tercet_equals(request->target, "/hold")) return;
  if (tercet_equals(request->target, "/gather")) {
    batch_seconds = number;
    return gather(request->id);
  }
  if (tercet_equals(request->target, "/pay")) {
    batch_seconds = number;
    payer_of[call_bank("")] = request->id;
    return;
  }
  if (tercet_equals(request->target, "/chain")) go_on(number);
  if (tercet_equals(request->target, "/ask")) {
    asker = request->id;
    return go_on(number);
  }
  if (tercet_equals(request->target, "/nap")) nap = number * 1000000000LL;
  if (tercet_equals(request->target, "/get"))
    tercet_call(TERCET_TEXT("GET"), TERCET_TEXT("http://bank/"), TERCET_TEXT(""), TERCET_TEXT(""),
                60000000000);
  if (tercet_equals(request->target, "/drip")) drips = number;
  if (tercet_equals(request->target, "/lock")) tercet_mark_exclusive(true);
  if (tercet_equals(request->target, "/send")) call_bank("Tercet-Needs-No-Room: true\r\n");
  if (tercet_equals(request->target, "/charge")) {
    const int64_t call = call_bank("");
    if (call > 0) is_charge[call] = true;
  }
  if (tercet_equals(request->target, "/record")) add_record();
  while (tercet_equals(request->target, "/fill") && add_record()) continue;
  if (tercet_equals(request->target, "/keep")) {
    kept = malloc(number << 20);
    if (!kept) abort();
  }
  if (tercet_equals(request->target, "/timer"))
    tercet_set_timer(request->body, (time(NULL) + number) * 1000000000, request->body);
  if (tercet_equals(request->target, "/doze")) nanosleep(&(struct timespec){0, 10000000}, NULL);
  if (tercet_equals(request->target, "/hook"))
    tercet_send_webhook(&(tercet_webhook){.url = TERCET_TEXT("http://merchant/")});
  if (tercet_equals(request->target, "/put")) tercet_put(request->target, request->body);
  tercet_reply(request->id, tercet_commit() == 0 ? 200 : 507, TERCET_TEXT(""), TERCET_TEXT(""));
}

static void take_result(int64_t call) {
  if (is_charge[call] && !add_record()) dprintf(1, "no room\n");
  if (payer_of[call]) gather(payer_of[call]);
  if (links_left[call]) go_on(links_left[call] - 1);
}

int main(void) {
  if (getenv("GREETS")) go_on(strtol(getenv("GREETS"), NULL, 10));
  if (getenv("RUNTIME")) tercet_nothing_to_save();
  if (getenv("SAVES")) tercet_ask_to_stop();
  if (!getenv("DEAF")) tercet_watch_timers();
  for (tercet_event event;;) {
    if (drips > 0) nap = 1000000000;
    if (!tercet_next(&event, getenv("LOOKS") ? 1000000 : nap)) {
      event.kind = TERCET_TIMER;
      if (nap != TERCET_FOREVER) go_on(drips > 0 && drips--);
      nap = TERCET_FOREVER;
    }
    if (event.kind == TERCET_SAVE) return 0;
    if (event.kind == TERCET_TIMER) run_timer();
    if (event.kind == TERCET_REQUEST) serve(&event);
    if (event.kind == TERCET_CALL_RESULT) take_result((int64_t)event.id);
  }
}
