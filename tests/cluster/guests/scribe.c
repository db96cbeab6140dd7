// Changes its store as each request's body says, and replies with the result of its last commit.
// $AT_START is run as it starts. The steps are words:
//
//   p KEY SIZE    puts so many bytes, which depend on the key and the size
//   d KEY         deletes                      c      commits
//   m COUNT SIZE  commits so many keys         h      replies with the store's digest
//   r             replies now                  x      crashes
//   s             sleeps for 50 ms             o      polls for 50 ms
//   u             deletes the store's file     w      damages that
//   n             waits for an input for 50 ms
//   a             puts the store's file aside  b      puts that back, in place of any other
#include <unistd.h>

#include "store_digest.h"

#define T TERCET_TEXT

static char value[1 << 20];

static const char* next_word(void) { return strtok(NULL, " "); }

static void put(const char* key, size_t size) {
  for (size_t at = 0; at < size; at += 61) value[at] = (char)(at + size + key[strlen(key) - 1]);
  tercet_put(tercet_string(key), tercet_text_of(value, size));
}

static int put_many(int count, size_t size) {
  static int made;
  for (int error = 0; count > 0; --count) {
    char key[32];
    sprintf(key, "many/%09d", made++);
    put(key, size);
    if (count == 1 || count % 100 == 0 || size > 10000) error = tercet_commit();
    if (error) return error;
  }
  return 0;
}

static void damage(void) {
  FILE* file = fopen("/data/tercet.store", "r+");
  fputs("rubbish", file);
  fclose(file);
}

static void run(uint64_t request, const char* steps) {
  static char words[1 << 16];
  strcpy(words, steps);
  int error = 0;
  tercet_text body = T("");
  for (const char* word = strtok(words, " "); word; word = next_word()) {
    const char* first = strchr("pdm", *word) ? next_word() : NULL;
    if (*word == 'p') put(first, atoi(next_word()));
    if (*word == 'd') tercet_delete(tercet_string(first));
    if (*word == 'c') error = tercet_commit();
    if (*word == 'm') error = put_many(atoi(first), atoi(next_word()));
    if (*word == 'h') body = store_digest();
    if (*word == 'r') tercet_reply(request, 200, T(""), body);
    if (*word == 'x') abort();
    if (*word == 's') usleep(50000);
    if (*word == 'n') tercet_host_wait(50000000);
    if (*word == 'u') unlink("/data/tercet.store");
    if (*word == 'w') damage();
    if (*word == 'a') rename("/data/tercet.store", "/data/aside");
    if (*word == 'b') rename("/data/aside", "/data/tercet.store");
    for (const int64_t end = tercet_now() + 50000000; *word == 'o' && tercet_now() < end;)
      tercet_host_wait(0);
  }
  if (request) tercet_reply(request, error ? 507 : 200, T(""), body);
}

int main(void) {
  if (getenv("AT_START")) run(0, getenv("AT_START"));
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) run(event.id, event.body.data);
}
