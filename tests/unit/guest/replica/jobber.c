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
//   /get      makes a call that only reads        /task N   reports a task, or with 0 none
//   /await N  sets a timer as /timer does, and is never answered
//
// With RUNTIME it says that it has nothing to save, and with SAVES it asks to stop, as the SDKs do.
// With GREETS=N it begins a chain as it starts. With TELLS it logs two secrets before "booked".
// With LOOKS it looks for a timer each millisecond, and with DEAF never.
// With NAMES it logs each timer's name too.
#include <time.h>

#include "tercet_timers.h"

// Only a host of format 5 heeds it.
__attribute__((import_module("tercet"), import_name("mark_exclusive"))) void tercet_mark_exclusive(
    bool is_exclusive);

static long links_left[1 << 16];
static void* volatile kept;
static int64_t nap = TERCET_FOREVER;
static bool is_charge[1 << 16];
static uint64_t asker;
static long drips;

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

static void run_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  if (getenv("NAMES")) dprintf(1, "<%.*s> ", (int)timer.name.size, timer.name.data);
  if (tercet_commit() == 0) dprintf(1, "fired\n");
}

static void serve(const tercet_event* request) {
  const long number = strtol(request->body.data, NULL, 10);
  if (tercet_equals(request->target, "/hold")) return;
  if (tercet_equals(request->target, "/await")) {
    tercet_set_timer(request->body, (time(NULL) + number) * 1000000000, request->body);
    if (tercet_commit() != 0) abort();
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
  if (tercet_equals(request->target, "/task")) tercet_report_work(number);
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
