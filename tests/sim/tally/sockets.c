// A request's id is its connection's descriptor. It reads, waits and replies in every way in turn,
// so that snapshots and crashes find sockets in every state.
#include <wasi/api.h>

#include "transport.h"

enum { kMaxIdle = 3, kFirstRead = 512 };

const size_t kOwnVariablesSize = sizeof "LISTEN_FD=4" + sizeof "EVENTS_FD=5";

static __wasi_fd_t idle[kMaxIdle];
static int idle_count;
static __wasi_fd_t listener, events;

// The host's two variables come first, and each has one digit.
__attribute__((constructor)) static void find_sockets(void) {
  uint8_t *variables[3], text[64];
  if (__wasi_environ_get(variables, text) != 0) abort();
  listener = variables[0][strlen("LISTEN_FD=")] - '0';
  events = variables[1][strlen("EVENTS_FD=")] - '0';
}

static size_t read_some(__wasi_fd_t connection, char* into, size_t room) {
  size_t size;
  if (__wasi_fd_read(connection, &(__wasi_iovec_t){(uint8_t*)into, room}, 1, &size) != 0) abort();
  return size;
}

static void write_all(__wasi_fd_t connection, const void* bytes, size_t size) {
  for (size_t done; size > 0; bytes = (const char*)bytes + done, size -= done) {
    if (__wasi_fd_write(connection, &(__wasi_ciovec_t){bytes, size}, 1, &done) != 0) abort();
  }
}
#define WRITE(connection, literal) write_all(connection, literal, sizeof literal - 1)

static void write_number(__wasi_fd_t connection, size_t number, size_t base) {
  if (number >= base) write_number(connection, number / base, base);
  write_all(connection, &"0123456789abcdef"[number % base], 1);
}

// Content-Length is the last header. False if the request has gone, because it crashed the guest.
static bool read_request(__wasi_fd_t connection, tercet_event* event) {
  char first[kFirstRead];
  const size_t got = read_some(connection, first, sizeof first);
  if (got == 0) return __wasi_fd_close(connection) != 0;
  size_t head = 0, size = 0;
  for (; memcmp(first + head, "\r\n\r\n", 4) != 0; ++head) {
    size = first[head] == ' ' ? 0 : size * 10 + (first[head] - '0');
  }
  head += 4;
  char* const body = buffer_of(size + 8);
  memcpy(body, first + head, got - head);
  for (size_t done = got - head; done < size;)
    done += read_some(connection, body + done, size - done);
  memset(body + size, 0, 8);
  *event = (tercet_event){.id = connection, .kind = TERCET_REQUEST, .body = {body, size}};
  return true;
}

static __wasi_subscription_t readable(__wasi_fd_t descriptor) {
  return (__wasi_subscription_t){descriptor, {__WASI_EVENTTYPE_FD_READ, {.fd_read = {descriptor}}}};
}

bool next_event(tercet_event* event, int64_t timeout) {
  static unsigned turn;
  // As a server that blocks for a call's result, while requests queue up before that.
  if (++turn % 5 == 0) {
    const int64_t longest = 3000000;
    return next_of_tercets_events(event, timeout < 0 || timeout > longest ? longest : timeout);
  }
  __wasi_subscription_t wanted[kMaxIdle + 3] = {readable(events), readable(listener)};
  size_t count = 2;
  for (int i = 0; i < idle_count; ++i) wanted[count++] = readable(idle[i]);
  if (timeout >= 0) wanted[count++].u.u.clock = (__wasi_subscription_clock_t){1, timeout, 0, 0};
  __wasi_event_t ready[kMaxIdle + 3];
  if (__wasi_poll_oneoff(wanted, ready, count, &count) != 0) abort();

  __wasi_fd_t connection = ready[0].userdata;
  if (ready[0].type == __WASI_EVENTTYPE_CLOCK) return false;
  if (connection == events) return next_of_tercets_events(event, 0);
  if (connection == listener && __wasi_sock_accept(listener, 0, &connection) != 0) abort();
  for (int i = 0; i < idle_count; ++i) {
    if (idle[i] != connection) continue;
    // It sees to its timers first, and may answer other requests before it reads this one.
    if (turn % 3 == 0) return false;
    idle[i] = idle[--idle_count];
    // It gives up on the connection just as a request has come.
    if (turn % 7 == 0) return __wasi_fd_close(connection) != 0;
  }
  return read_request(connection, event);
}

void send_reply(uint64_t request, const void* body, size_t size) {
  static unsigned turn;
  const enum { kWithLength, kChunked, kUntilClose } framing = ++turn % 3;
  WRITE(request, "HTTP/1.1 200 OK\r\n");
  if (framing == kWithLength) {
    WRITE(request, "Content-Length: ");
    write_number(request, size, 10);
    WRITE(request, "\r\n\r\n");
  } else if (framing == kChunked) {
    WRITE(request, "Transfer-Encoding: chunked\r\n\r\n");
    write_number(request, size, 16);
    WRITE(request, "\r\n");
  } else {
    WRITE(request, "\r\n");
  }
  write_all(request, body, size);
  if (framing == kChunked) WRITE(request, "\r\n0\r\n\r\n");

  if (framing != kUntilClose && idle_count < kMaxIdle) {
    idle[idle_count++] = request;
  } else if (__wasi_fd_close(request) != 0) {
    abort();
  }
}
