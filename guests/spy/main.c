// Both ends of the timing attack. It tells its client what its own clock saw, and on request does
// work whose real cost is far above its count of instructions. guests/README.md has its routes.
#include <time.h>

#include "common/burn.h"
#include "common/json_writer.h"
#include "common/setting.h"
#include "tercet.h"

enum { kLineBytes = 64, kNotesPerReply = 1 << 15, kMaxCalls = 256, kMaxPadding = 1000000 };
static const int64_t kCallTimeout = 5000000000;

typedef struct {
  uint64_t request;
  int64_t taken_at;
  uint64_t calls_left;
  int64_t call;  // The one under way, or 0.
  int64_t called_at;
  size_t padding;  // Of its reply.
} Errand;

static Errand awaiting[kMaxCalls];
static size_t awaiting_count;
static const char* call_url;
static size_t padding;

static int64_t* notes;
static size_t note_capacity;

// One cycle through all the lines of a large array, in an order that no prefetcher can follow.
static void** cursor;

static void lay_cycle(size_t lines) {
  char* const array = aligned_alloc(kLineBytes, lines * kLineBytes);
  if (!array) give_up("CYCLE_MIB", " is more than the guest's memory\n");
  for (size_t line = 0; line < lines; ++line) {
    const size_t next = (line * 1664525u + 1013904223u) & (lines - 1);
    *(void**)(array + line * kLineBytes) = array + next * kLineBytes;
  }
  cursor = (void**)array;
}

static void miss_cache(uint64_t loads) {
  if (!cursor) return;
  void** at = cursor;
#pragma clang loop unroll_count(32)
  for (uint32_t left = loads; left > 0; --left) at = *at;
  cursor = at;
}

// Long straight code in a random order, so that the processor cannot predict the interpreter's
// jumps. The instruction clock charges less than that costs. A compiler would simplify it.
__attribute__((noinline)) static uint32_t run_shuffled(uint32_t value) {
  __asm__ volatile(
      ".macro choose number, first, second, third, fourth\n"
      "  .if (\\number & 3) == 0\n \\first\n .elseif (\\number & 3) == 1\n \\second\n"
      "  .elseif (\\number & 3) == 2\n \\third\n .else\n \\fourth\n .endif\n"
      ".endm\n"
      ".macro step\n"
      "  i32.const 3\n"
      "  choose (\\@*\\@*\\@*40503%%65521), i32.rotr, i32.shr_s, i32.lt_s, i32.or\n"
      "  i32.const 3\n"
      "  choose (\\@*\\@*\\@*30011%%65519), i32.rotl, i32.ge_u, i32.le_s, i32.ne\n"
      ".endm\n"
      "local.get %0\n .rept 16000\n step\n .endr\n local.set %0\n"
      : "+r"(value));
  return value;
}

static void run_slow_code(uint64_t rounds) {
  while (rounds-- > 0) run_shuffled(rounds);
}

// The schedule makes time for a long computation, so a receiver that wants to be late breaks it up.
static uint64_t rest_every;
static void work_with_rests(void (*work)(uint64_t), uint64_t amount) {
  for (; rest_every > 0 && amount > rest_every; amount -= rest_every) {
    work(rest_every);
    nanosleep(&(struct timespec){.tv_nsec = 1000}, NULL);
  }
  work(amount);
}

static void report(const Errand* errand, uint32_t call_status) {
  static char reply[160 + kMaxPadding];
  char* end = put_number(PUT(reply, "{\"now_ns\":"), errand->taken_at);
  end = PUT_FIELD(end, "spent_ns", tercet_now() - errand->taken_at);
  if (errand->call) end = PUT_FIELD(end, "call_status", call_status);
  end = (char*)memset(end, ' ', errand->padding) + errand->padding;
  reply_json(errand->request, 200, reply, end);
}

// Never zero. The monotonic clock would not do, since it stands while a late step holds a call.
static int64_t calendar_since_first_note(void) {
  static int64_t origin;
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  const int64_t now = time.tv_sec * 1000000000LL + time.tv_nsec;
  if (origin == 0) origin = now - 1;
  return now - origin;
}

static void report_notes(uint64_t request, size_t first) {
  if (first > note_capacity) first = note_capacity;
  const size_t left = note_capacity - first;
  const size_t count = left < kNotesPerReply ? left : kNotesPerReply;
  tercet_reply(request, 200, TERCET_TEXT(""),
               tercet_text_of((const char*)(notes + first), count * sizeof *notes));
}

// A chain's later calls tell the server how long the one before took.
static void start_call(Errand errand, int64_t last_took) {
  char url[300];
  char* end = stpcpy(url, call_url);
  if (errand.call) end = put_number(end, last_took > 0 ? last_took : 0);
  --errand.calls_left;
  errand.called_at = tercet_now();
  errand.call = tercet_call(TERCET_TEXT("GET"), tercet_text_of(url, end - url), TERCET_TEXT(""),
                            TERCET_TEXT(""), kCallTimeout);
  if (errand.call > 0) {
    awaiting[awaiting_count++] = errand;
  } else {
    report(&errand, 0);
  }
}

// The server's answer says for how long it was held back on purpose.
static void finish_call(const tercet_event* result, int64_t now) {
  Errand* place = awaiting;
  while ((uint64_t)place->call != result->id) ++place;
  const Errand errand = *place;
  *place = awaiting[--awaiting_count];
  if (errand.calls_left > 0 && result->status == 200) {
    start_call(errand, now - errand.called_at - atoll(result->body.data));
  } else {
    report(&errand, result->status);
  }
}

// Whether the target is `route` and then a number.
static bool asks_for(const tercet_event* event, const char* route, uint64_t* number) {
  if (strncmp(event->target.data, route, strlen(route)) != 0) return false;
  *number = 0;
  for (const char* at = event->target.data + strlen(route); *at; ++at) {
    *number = *number * 10 + (*at - '0');
  }
  return true;
}

static void serve(const tercet_event* event, int64_t now) {
  Errand errand = {.request = event->id, .taken_at = now};
  uint64_t number;
  if (asks_for(event, "/note/", &number)) {
    if (number < note_capacity) notes[number] = calendar_since_first_note();
  } else if (asks_for(event, "/miss/", &number)) {
    work_with_rests(miss_cache, number);
    errand.padding = padding;
  } else if (asks_for(event, "/slow/", &number)) {
    work_with_rests(run_slow_code, number);
  } else if (asks_for(event, "/notes/", &number)) {
    report_notes(event->id, number);
    return;
  } else if (call_url && asks_for(event, "/calls/", &errand.calls_left) && errand.calls_left > 0) {
    start_call(errand, 0);
    return;
  }
  report(&errand, 0);
}

int main(void) {
  const uint64_t work = setting("WORK", 0, 0, UINT64_MAX);
  const uint64_t cycle_mib = setting("CYCLE_MIB", 0, 0, 1024);
  if (cycle_mib & (cycle_mib - 1)) give_up("CYCLE_MIB", " must be a power of two\n");
  if (cycle_mib > 0) lay_cycle((cycle_mib << 20) / kLineBytes);
  rest_every = setting("REST_EVERY", 0, 0, UINT64_MAX);
  padding = setting("PADDING", 0, 0, kMaxPadding);
  note_capacity = setting("NOTES", 0, 0, 1 << 24);
  notes = calloc(note_capacity + 1, sizeof *notes);
  if (!notes) give_up("NOTES", " is more than the guest's memory\n");
  call_url = getenv("CALL_URL");
  if (call_url && strlen(call_url) > 256) give_up("CALL_URL", " is over 256 bytes\n");

  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER)) {
    const int64_t now = tercet_now();
    if (event.kind == TERCET_CALL_RESULT) {
      finish_call(&event, now);
    } else {
      burn(work);
      serve(&event, now);
    }
  }
}
