// An ordinary server for `--listen`, with no call to Tercet. It answers as diary.c does, but from
// its memory. It keeps a connection for a few requests, and then closes it unannounced.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { kMostEntries = 1 << 16, kRequestsPerConnection = 5 };

static uint32_t chains[kMostEntries], seq;

// False at the end of the stream. The body is a number.
static int read_request(int connection, uint32_t* word, int* crashes) {
  static char request[1 << 18];
  for (size_t size = 0;;) {
    const ssize_t got = read(connection, request + size, sizeof request - 1 - size);
    if (got <= 0) return 0;
    request[size += got] = '\0';
    const char* gap = strstr(request, "\r\n\r\n");
    if (!gap) continue;
    const char* length = strstr(request, "\r\nContent-Length:");
    const char* body = gap + strlen("\r\n\r\n");
    if (body + atoi(strchr(length, ':') + 1) > request + size) continue;
    *word = strtoul(body, NULL, 10);
    *crashes = strncmp(request, "POST /crash ", strlen("POST /crash ")) == 0;
    return 1;
  }
}

static void serve(int connection) {
  uint32_t word;
  int crashes;
  for (int left = kRequestsPerConnection; left && read_request(connection, &word, &crashes);
       --left) {
    if (++seq == kMostEntries) abort();
    chains[seq] = chains[seq - 1] * 1000003 + word;
    struct timespec now;
    if (clock_gettime(CLOCK_MONOTONIC, &now) != 0) abort();
    char body[200];
    const int size = snprintf(
        body, sizeof body,
        "{\"seq\":%u,\"chain\":%u,\"recalled\":%u,\"kept\":%u,\"edition\":0,\"starts\":1,"
        "\"now_ns\":%lld}",
        seq, chains[seq], chains[1 + word % seq], seq, now.tv_sec * 1000000000 + now.tv_nsec);
    dprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", size);
    if (crashes) abort();  // Half a reply must be undone too.
    if (write(connection, body, size) != size) abort();
  }
  close(connection);
}

int main(void) {
  const int listener = atoi(getenv("LISTEN_FD"));
  for (;;) serve(accept(listener, NULL, NULL));
}
