// Runs payment handlers that the simulator has drawn: see drawn_programs.h. It is written as an
// ordinary program is. It keeps its work in memory, and does not try a failed commit again.
//
// POST /run "ORDER STEP..." runs the steps. Each is a letter and a number:
//
//   r      replies, which otherwise follows the last step
//   sMS    sleeps
//   g      makes a GET, and awaits all open calls
//   q      waits in a queue for the next tick of $TICK_MS, or for a worker that wakes in 300 ms
//   wSIZE  commits a report of that size, whether or not that fails
//   tMS    commits a stored timer that goes on with the other steps, and ends
//   l, u   take and release the one lock. With it, an order that is paid already ends
//   c      begins a charge, whose body is ORDER.N
//   a      awaits all open calls
//   bSIZE  books its charges, with a receipt of that size
//   SSIZE  commits a stored charge, unless the order has one. Its booking has such a receipt
//   A      leaves the reply to Tercet-Await
//
// POST /books replies "CHARGE COUNT STATUS" for each booking, /digest with a hash of the
// store, and /crash crashes.
// $STYLE says what the program tells its host: see `Style`.
#include <time.h>

#include "../../cluster/guests/store_digest.h"
#include "tercet_timers.h"

#define T TERCET_TEXT

enum { kMostTasks = 512, kMostCharges = 3, kMillisecond = 1000000 };

typedef enum { kSaysNothing, kSaves, kMarksWork, kReportsWork } Style;
typedef enum { kUnused, kRunnable, kAsleep, kQueued, kLocking, kCalling } State;

typedef struct {
  State state;
  uint64_t request;  // Zero once it is answered.
  char order[16];
  char steps[160];
  const char* next;
  int64_t wakes_at;
  int64_t read;  // Its open GET.
  int64_t charges[kMostCharges];
  int statuses[kMostCharges];
  int charge_count;
  int open_calls;
} Task;

static Task tasks[kMostTasks];
static const Task* lock_holder;
static int64_t tick, next_tick = TERCET_FOREVER;
static char key[64], text[32 << 10], zeros[1 << 20];

static tercet_text key_of(const char* kind, const char* name) {
  return tercet_text_of(key, sprintf(key, "%s/%s", kind, name));
}

static void reply(Task* task, int status, tercet_text headers) {
  if (task->request) tercet_reply(task->request, status, headers, T(""));
  task->request = 0;
}

static void begin(uint64_t request, const char* words) {
  Task* task = tasks;
  while (task->state != kUnused) ++task;
  *task = (Task){.state = kRunnable, .request = request, .next = task->steps};
  sscanf(words, "%15s %159[^\n]", task->order, task->steps);
}

static void end(Task* task) {
  reply(task, 200, T(""));
  if (lock_holder == task) lock_holder = NULL;
  task->state = kUnused;
}

static void put_booking(const char* charge, int status, size_t receipt_size) {
  tercet_text former;
  const long count = tercet_get(key_of("booked", charge), &former) ? atol(former.data) : 0;
  tercet_put(key_of("booked", charge),
             tercet_text_of(text, sprintf(text, "%ld %d", count + 1, status)));
  tercet_put(key_of("receipt", charge), tercet_text_of(zeros, receipt_size));
}

static const char* name_of_charge(const Task* task, int number) {
  static char name[32];
  sprintf(name, "%s.%d", task->order, number);
  return name;
}

static int64_t call(Task* task, const char* method, const char* body) {
  const int64_t id = tercet_call(tercet_string(method), T("http://bank.example/"), T(""),
                                 tercet_string(body), 30000LL * kMillisecond);
  task->open_calls += id > 0;
  return id;
}

static void charge(Task* task) {
  const int64_t id = call(task, "POST", name_of_charge(task, task->charge_count));
  if (id > 0) task->charges[task->charge_count++] = id;
}

static void book(Task* task, size_t receipt_size) {
  if (task->charge_count == 0) return;
  for (int each = 0; each < task->charge_count; ++each)
    put_booking(name_of_charge(task, each), task->statuses[each], each == 0 ? receipt_size : 0);
  tercet_put(key_of("paid", task->order), T(""));
  if (tercet_commit() != 0) puts("a booking failed");
}

static bool is_paid(const Task* task) {
  tercet_text ignored;
  return tercet_get(key_of("paid", task->order), &ignored);
}

static void store_charge(Task* task, size_t receipt_size) {
  if (is_paid(task)) return;
  const tercet_text name = tercet_string(name_of_charge(task, 0));
  tercet_put(key_of("paid", task->order), T(""));
  tercet_store_call(name, &(tercet_stored_call){
                              .url = T("http://bank.example/"),
                              .body = name,
                              .payload = tercet_text_of(text, sprintf(text, "%zu", receipt_size))});
  if (tercet_commit() != 0) end(task);
}

static void hand_to_timer(Task* task, int64_t delay) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  tercet_set_timer(tercet_text_of(key, sprintf(key, "%08x", arc4random())),
                   now.tv_sec * 1000000000 + now.tv_nsec + delay,
                   tercet_text_of(text, sprintf(text, "%s %s", task->order, task->next)));
  if (tercet_commit() != 0) puts("a timer was not set");
  end(task);
}

static void step(Task* task) {
  const char letter = *task->next;
  if (letter == '\0') return end(task);
  if (letter == 'l' && lock_holder) return (void)(task->state = kLocking);
  const long number = strtol(task->next + 1, (char**)&task->next, 10);
  switch (letter) {
    case 'r':
      return reply(task, 200, T(""));
    case 's':
      task->state = kAsleep;
      task->wakes_at = tercet_now() + number * (int64_t)kMillisecond;
      return;
    case 'q':
      task->state = kQueued;
      if (next_tick == TERCET_FOREVER) next_tick = tercet_now() + 300 * kMillisecond;
      return;
    case 'w':
      tercet_put(key_of("report", task->order), tercet_text_of(zeros, number));
      if (tercet_commit() != 0) puts("a report failed");
      return;
    case 't':
      return hand_to_timer(task, number * (int64_t)kMillisecond);
    case 'l':
      lock_holder = task;
      if (is_paid(task)) end(task);
      return;
    case 'u':
      lock_holder = NULL;
      return;
    case 'c':
      return charge(task);
    case 'g':
      task->read = call(task, "GET", "");
      __attribute__((fallthrough));
    case 'a':
      if (task->open_calls > 0) task->state = kCalling;
      return;
    case 'b':
      return book(task, number);
    case 'S':
      return store_charge(task, number);
    case 'A':
      sprintf(text, "Tercet-Await: booked/%s\r\n", name_of_charge(task, 0));
      return reply(task, 202, tercet_string(text));
  }
}

// Returns when it next has something to do by itself.
static int64_t run_tasks(void) {
  const bool ticks = next_tick != TERCET_FOREVER && next_tick <= tercet_now();
  if (ticks) next_tick = tick > 0 ? tercet_now() + tick : TERCET_FOREVER;
  for (Task* task = tasks; task < tasks + kMostTasks; ++task) {
    if (task->state == kQueued && ticks) task->state = kRunnable;
  }
  for (bool has_run = true; has_run;) {
    has_run = false;
    const int64_t now = tercet_now();
    for (Task* task = tasks; task < tasks + kMostTasks; ++task) {
      if ((task->state == kAsleep && task->wakes_at <= now) ||
          (task->state == kLocking && !lock_holder))
        task->state = kRunnable;
      for (; task->state == kRunnable; has_run = true) step(task);
    }
  }
  int64_t first = next_tick;
  for (const Task* task = tasks; task < tasks + kMostTasks; ++task) {
    if (task->state == kAsleep && (first == TERCET_FOREVER || task->wakes_at < first))
      first = task->wakes_at;
  }
  return first;
}

static void on_result(const tercet_event* result) {
  for (Task* task = tasks; task < tasks + kMostTasks; ++task) {
    bool is_its_own = task->read == (int64_t)result->id;
    for (int each = 0; each < task->charge_count; ++each) {
      if (task->charges[each] != (int64_t)result->id) continue;
      task->statuses[each] = result->status;
      is_its_own = true;
    }
    if (is_its_own && --task->open_calls == 0 && task->state == kCalling) task->state = kRunnable;
  }
}

static void on_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  char name[32], payload[192];
  snprintf(name, sizeof name, "%.*s", (int)timer.name.size, timer.name.data);
  snprintf(payload, sizeof payload, "%.*s", (int)timer.payload.size, timer.payload.data);
  const bool has_result = timer.result.outcome != TERCET_NO_CALL;
  if (has_result) put_booking(name, timer.result.status, atol(payload));
  if (tercet_commit() == 0 && !has_result) begin(0, payload);
}

static void on_request(const tercet_event* request) {
  if (tercet_equals(request->target, "/crash")) abort();
  if (tercet_equals(request->target, "/run")) return begin(request->id, request->body.data);
  if (tercet_equals(request->target, "/digest"))
    return (void)tercet_reply(request->id, 200, T(""), store_digest());
  int size = 0;
  tercet_cursor cursor = tercet_keys(T("booked/"), T(""));
  for (tercet_text name, value; tercet_next_key(&cursor, &name) && tercet_get(name, &value);)
    size += sprintf(text + size, "%s %s\n", name.data + strlen("booked/"), value.data);
  tercet_reply(request->id, 200, T(""), tercet_text_of(text, size));
}

static bool has_tasks(void) {
  for (const Task* task = tasks; task < tasks + kMostTasks; ++task) {
    if (task->state != kUnused) return true;
  }
  return false;
}

int main(void) {
  const Style style = atoi(getenv("STYLE"));
  tick = atoll(getenv("TICK_MS")) * kMillisecond;
  if (tick > 0) next_tick = tercet_now() + tick;
  tercet_put(T("started"), T(""));
  if (tercet_commit() != 0 || getenv("BROKEN")) return 1;
  if (style == kSaves) tercet_ask_to_save();
  if (style >= kMarksWork) tercet_nothing_to_save();
  tercet_watch_timers();
  for (;;) {
    const int64_t wakes_at = run_tasks();
    if (style == kMarksWork) tercet_mark_work(has_tasks());
    if (style == kReportsWork) tercet_report_work(has_tasks());
    const int64_t left = wakes_at - tercet_now();
    tercet_event event;
    if (!tercet_next(&event, wakes_at == TERCET_FOREVER ? wakes_at : left > 0 ? left : 0)) continue;
    if (event.kind == TERCET_SAVE) return 0;
    if (event.kind == TERCET_TIMER) on_timer();
    if (event.kind == TERCET_CALL_RESULT) on_result(&event);
    if (event.kind == TERCET_REQUEST) on_request(&event);
  }
}
