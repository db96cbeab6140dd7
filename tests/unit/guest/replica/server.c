// An ordinary C server for listen_test.cpp. STYLE says how it waits, and a path what it does.
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>
#include <wasi/api.h>

#include "tercet.h"

#ifndef SIGNALS
#define tercet_ready() ((void)0)
#define tercet_saved() ((void)0)
#define tercet_ask_to_stop() ((void)0)
#define tercet_check_input() TERCET_INPUT_DUE
#endif

enum { kMaxRequest = 2 << 20, kMaxPolled = 1024 };

static char request[kMaxRequest];
static int count, accepted, ticks;
static int listener, events;

static void write_all(int connection, const char* bytes, size_t size, size_t piece) {
  for (ssize_t done; size > 0; bytes += done, size -= done) {
    if ((done = send(connection, bytes, size < piece ? size : piece, 0)) < 0) return;
  }
}

static void reply(int connection, const char* body, size_t size) {
  dprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %zu\r\n\r\n", size);
  write_all(connection, body, size, size);
}

static void reply_number(int connection, int number) {
  char text[16];
  reply(connection, text, sprintf(text, "%d", number));
}

static int call_and_wait(bool waits) {
  tercet_call(TERCET_TEXT("GET"), TERCET_TEXT("http://bank/"), TERCET_TEXT(""), TERCET_TEXT(""),
              60000000000);
  tercet_event result = {0};
  if (waits) tercet_next(&result, TERCET_FOREVER);
  return result.status;
}

static int count_events(void) {
  int found = 0;
  for (tercet_event event; tercet_next(&event, 0);) ++found;
  return found;
}

static void compute(int64_t nanoseconds) {
  for (const int64_t end = tercet_now() + nanoseconds; tercet_now() < end;) continue;
}

static void save(void);

// As a garbage collector: some work, and then many looks in quick succession.
static void collect(int milliseconds) {
  for (const int64_t end = tercet_now() + milliseconds * 1000000LL; tercet_now() < end;) {
    if (!getenv("FINE_SLICES")) compute(5000000);
    for (int i = 0; i < 10; ++i) poll(&(struct pollfd){listener, POLLIN, 0}, 1, 0);
    tercet_event event;
    if (getenv("STOPS") && tercet_next(&event, 0) && event.kind == TERCET_SAVE) save();
  }
}

static void write_count(void) {
  FILE* file = fopen("/data/count", "w");
  fprintf(file, "%d", count);
  fclose(file);
}

// False if the connection is to be closed.
static bool act(int connection, const char* path, int number, const char* body, size_t size) {
#define IS(name) (strncmp(path, name, strlen(name)) == 0)
  ++count;
  if (IS("/crash")) abort();
  if (IS("/take-and-crash")) {
    for (int taken = 0; taken < number; taken += count_events()) compute(100000);
    abort();
  }
  if (IS("/check")) {
    const int64_t began = tercet_now();
    while (tercet_check_input() != TERCET_INPUT_DUE) collect(1);
    reply_number(connection, (tercet_now() - began) / 1000000);
  }
  if (IS("/write") || IS("/last")) write_all(connection, body, size, number ? number : size);
  if (IS("/flood")) {
    dprintf(connection, "HTTP/1.1 200 OK\r\n\r\n");
    enum { kAtOnce = 1 << 20 };
    for (size_t left = number, size; left > 0; left -= size) {
      size = left < kAtOnce ? left : kAtOnce;
      write_all(connection, request, size, size);
    }
  }
  if (IS("/request")) reply(connection, request, body + size - request);
  if (IS("/count")) reply_number(connection, count);
  if (IS("/accepted")) reply_number(connection, accepted);
  if (IS("/ticks")) reply_number(connection, ticks);
  if (IS("/call") || IS("/forget")) reply_number(connection, call_and_wait(IS("/call")));
  if (IS("/events")) reply_number(connection, count_events());
  if (IS("/job")) {
    reply_number(connection, 0);
    // As Go's runtime does at each garbage collection.
    for (int i = 0; i < 1000; ++i) poll(&(struct pollfd){listener, POLLIN, 0}, 1, 0);
    for (tercet_event event; tercet_next(&event, 1000000);) ++ticks;
  }
  if (IS("/long-job")) {
    reply_number(connection, 0);
    struct pollfd polled[] = {{listener, POLLIN, 0}, {events, POLLOUT, 0}};
    for (int i = 0; i < 20000; ++i) poll(polled, 2, 0);
    for (tercet_event event; tercet_next(&event, 1000000);) ++ticks;
  }
  if (IS("/collect")) {
    reply_number(connection, 0);
    collect(number);
    write_count();
  }
  if (IS("/drain")) reply_number(connection, read(connection, request, 1));
  return !IS("/last");
}

// False if the connection is to be closed.
static bool serve(int connection) {
  size_t size = 0, length = 0;
  const char* body = NULL;
  while (!body || request + size < body + length) {
    const ssize_t got = recv(connection, request + size, kMaxRequest - 1 - size, 0);
    if (got <= 0) return got < 0 && errno == EAGAIN;
    request[size += got] = '\0';
    const char* end = strstr(request, "\r\n\r\n");
    const char* header = strstr(request, "Content-Length: ");
    if (end) body = end + 4;
    if (header && header < end) length = atoi(strchr(header, ' '));
  }
  const char* path = strchr(request, '/');
  return act(connection, path, atoi(path + strcspn(path + 1, "/ ") + 2), body, length);
}

static int take_connection(void) {
  __wasi_fd_t connection;
  if (__wasi_sock_accept(listener, 0, &connection) != 0) return -1;
  ++accepted;
  return connection;
}

static void sleep_and_look(void) {
  tercet_event event;
  usleep(100);
  tercet_next(&event, 0);
}

static void save(void) {
  for (tercet_event result; getenv("BOOKS_AS_IT_SAVES") && count < 100;)
    count += tercet_next(&result, 1000000) ? result.status : 0;
  if (getenv("LOOKS_BEFORE_IT_SAVES")) sleep_and_look();
  FILE* file = fopen("/data/count", "w");
  // A runtime may wait on its sockets before it is done.
  poll(&(struct pollfd){listener, POLLIN, 0}, 1, 20);
  tercet_event event;
  for (int look = 0; getenv("LOOKS_AS_IT_SAVES") && look < 100; ++look) sleep_and_look();
  for (int look = 0; getenv("SPINS_AS_IT_SAVES") && look < 1000; ++look) tercet_next(&event, 0);
  fprintf(file, "%d", count);
  const int status = getenv("LEAVES_IT_OPEN") ? fflush(file) : fclose(file);
  tercet_saved();
  if (getenv("PAYS_AFTER_SAVING")) {
    FILE* receipts = fopen("/data/receipts", "a");
    for (int order = 0; order < 10; ++order, call_and_wait(false)) sleep_and_look();
    fclose(receipts);
  }
  while (getenv("AFTER_SAVING")) tercet_next(&event, atoi(getenv("AFTER_SAVING")));
  if (getenv("HAS_THREADS")) fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK);
  for (; getenv("CALLS_AFTER_SAVING"); call_and_wait(getenv("AWAITS_RESULTS"))) {
    usleep(atoi(getenv("CALLS_AFTER_SAVING")));
    tercet_next(&event, 0);
  }
  for (; getenv("SLEEPS_AFTER_SAVING"); usleep(100000)) tercet_next(&event, 0);
  exit(status);
}

static void serve_by_polling(bool closes_idle) {
  static struct pollfd polled[kMaxPolled];
  polled[0] = (struct pollfd){events, POLLIN, 0};
  polled[1] = (struct pollfd){listener, POLLIN, 0};
  tercet_ask_to_save();
  for (int size = 2;;) {
    if (poll(polled, size, 10) == 0) ++ticks;
    for (int i = size; i-- > 2;) {
      if (!polled[i].revents || (!closes_idle && serve(polled[i].fd))) continue;
      close(polled[i].fd);
      polled[i] = polled[--size];
    }
    if (polled[1].revents)
      serve((polled[size++] = (struct pollfd){take_connection(), POLLIN, 0}).fd);
    tercet_event event;
    if (polled[0].revents && tercet_next(&event, 0) && event.kind == TERCET_SAVE) save();
  }
}

// A concurrent server, step by step. Its script is a letter for each step, and the digits name
// connections in the order in which they were accepted: "a" accepts, "r1" reads the head of a
// request, "p1" peeks at it, "d1" reads to its end, and "s1" acts on it. "w1" waits and "c1"
// computes for 50 ms, "q1" closes, and "x0" exits.
static void follow_script(const char* script) {
  enum { kMaxOpen = 10, kMaxHead = 200 };
  static int open[kMaxOpen];
  static char heads[kMaxOpen][kMaxHead];
  for (; *script; ++script) {
    const char step = *script;
    if (step == 'a') {
      const int connection = take_connection();
      open[accepted] = connection;
      continue;
    }
    const int which = *++script - '0';
    if (step == 'w') usleep(which * 50000);
    for (const int64_t end = tercet_now() + which * 50000000; step == 'c' && tercet_now() < end;)
      continue;
    if (step == 'q') close(open[which]);
    if (step == 'x') exit(which);
    if (step == 'r') read(open[which], heads[which], kMaxHead - 1);
    if (step == 'p') recv(open[which], heads[which], kMaxHead - 1, MSG_PEEK);
    while (step == 'd' && read(open[which], request, kMaxRequest) > 0) continue;
    if (step == 's' && heads[which][0]) act(open[which], strchr(heads[which], '/'), 0, "", 0);
  }
}

int main(void) {
  listener = atoi(getenv("LISTEN_FD"));
  events = atoi(getenv("EVENTS_FD"));
  FILE* saved = fopen("/data/count", "r");
  if (saved) fscanf(saved, "%d", &count);
  if (getenv("STDIN_NEVER_BLOCKS")) fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK);
  if (getenv("STDOUT_NEVER_BLOCKS")) fcntl(STDOUT_FILENO, F_SETFL, O_NONBLOCK);
  if (getenv("CLOSES_STDIN")) close(STDIN_FILENO);
  if (getenv("STOPS")) tercet_ask_to_stop();
  if (getenv("READY_AT_ONCE")) tercet_ready();

  // As Go's runtime does at each garbage collection, once a call has been made.
  for (int look = getenv("LOOKS_AS_IT_STARTS") ? atoi(getenv("LOOKS_AS_IT_STARTS")) : -1; look >= 0;
       --look) {
    poll(&(struct pollfd){events, POLLIN, 0}, 1, 0);
    if (look == 0) exit(1);
  }

  if (getenv("CALLS_AS_IT_STARTS")) {
    call_and_wait(false);
    for (tercet_event result; !tercet_next(&result, 0);)
      getenv("CHORE") ? compute(10000) : (void)usleep(10000);
  }
  if (getenv("WARMS_UP")) {
    collect(1000);
    compute(atoi(getenv("WARMS_UP")) * 1000000LL);
  }
  if (getenv("COLLECTS_AS_IT_STARTS")) {
    collect(atoi(getenv("COLLECTS_AS_IT_STARTS")));
    exit(1);
  }
  if (getenv("WAITS_ONCE")) poll(&(struct pollfd){listener, POLLIN, 0}, 1, 1);
  if (getenv("THEN_FAILS")) exit(1);
  tercet_ready();
  const int rest = getenv("REST") ? atoi(getenv("REST")) : 0;
  const int chore = getenv("CHORE") ? atoi(getenv("CHORE")) : 0;

  const tercet_text style = tercet_string(getenv("STYLE"));
  const bool closes_idle = tercet_equals(style, "close-idle");
  if (closes_idle || tercet_equals(style, "poll")) serve_by_polling(closes_idle);
  if (tercet_equals(style, "never-accept") || tercet_equals(style, "close-listener")) {
    poll(&(struct pollfd){listener, POLLIN, 0}, 1, -1);
    if (tercet_equals(style, "close-listener")) close(listener);
    for (;;) sleep(1);
  }
  if (getenv("SCRIPT")) follow_script(getenv("SCRIPT"));
  const bool spins = tercet_equals(style, "spin");
  if (spins) fcntl(listener, F_SETFL, O_NONBLOCK);
  for (;;) {
    const int connection = take_connection();
    if (connection < 0 && rest) usleep(rest);
    if (connection < 0 && chore) compute(chore * 1000LL);
    if (connection < 0 || tercet_equals(style, "never-read")) continue;
    bool stays = serve(connection);
    while (stays && tercet_equals(style, "keep-alive")) stays = serve(connection);
    if (!stays || !(spins || tercet_equals(style, "never-close"))) close(connection);
  }
}
