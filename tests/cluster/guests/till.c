// A server for `--listen` that takes one order at a time, and charges it at ISSUER under a key that
// it draws. The order's name is the last letter of the request.
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

#include "tercet.h"

static void charge(char order) {
  unsigned long long key;
  if (getentropy(&key, sizeof key) != 0) abort();
  char headers[64];
  snprintf(headers, sizeof headers, "Idempotency-Key: %llx\r\n", key);
  tercet_event result;
  do {
    tercet_call(TERCET_TEXT("POST"), tercet_string(getenv("ISSUER")), tercet_string(headers),
                tercet_text_of(&order, 1), 60000000000);
  } while (tercet_next(&result, TERCET_FOREVER) && result.status != 200);
}

int main(void) {
  const int listener = atoi(getenv("LISTEN_FD"));
  for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
    char request[2048];
    const ssize_t size = read(client, request, sizeof request);
    if (size <= 0) continue;
    charge(request[size - 1]);
    dprintf(client, "HTTP/1.0 200 OK\r\n\r\n");
  }
}
