// Takes all that it may of whatever a request names, and answers with the amount. A target is
// /VERB/NUMBER.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
#include <wasi/api.h>

#include "tercet.h"

enum { kMebibyte = 1 << 20, kWasmPage = 1 << 16, kMaxHeaders = 16 << 10 };

static uint64_t buffer[kMebibyte / 8 + 1];
static size_t first_page;  // Of the memory that it has hoarded.
static uint64_t first_held, held;
static long results, result_bytes;

// With DULL set, what it hoards compresses to almost nothing.
static void fill(void* place, size_t size) {
  static uint64_t noise = 1;
  if (getenv("DULL")) {
    memset(place, 1, size);
    return;
  }
  uint64_t next = noise;
  for (uint64_t* word = place; size >= 8; size -= 8) {
    next ^= next << 13;
    next ^= next >> 7;
    *word++ = next ^= next << 17;
  }
  noise = next;
}

// Returns how many pages it has gained.
static long take_memory(long mebibytes) {
  long pages = 0;
  for (; pages < mebibytes * (kMebibyte / kWasmPage); ++pages) {
    const size_t page = __builtin_wasm_memory_grow(0, 1);
    if (page == SIZE_MAX) break;
    if (!first_page) first_page = page;
    fill((void*)(page * kWasmPage), kWasmPage);
  }
  return pages;
}

static long take_data(long mebibytes) {
  const int file = open("/data/hoard", O_WRONLY | O_CREAT | O_APPEND);
  long taken = 0;
  for (; taken < mebibytes; ++taken) {
    fill(buffer, kMebibyte);
    if (write(file, buffer, kMebibyte) != kMebibyte) break;
  }
  close(file);
  return taken;
}

// Of one word in each 64 KiB of its hoards.
static long sum(void) {
  uint64_t total = 0, word = 0;
  for (size_t page = first_page; page && page < __builtin_wasm_memory_size(0); ++page) {
    total = total * 31 + *(uint64_t*)(page * kWasmPage);
  }
  const int file = open("/data/hoard", O_RDONLY);
  for (off_t at = 0; pread(file, &word, 8, at) == 8; at += kWasmPage) total = total * 31 + word;
  close(file);
  return (long)(total % 1000000007);
}

static long take_files(void) {
  for (long count = 0;; ++count) {
    char name[32];
    sprintf(name, "/data/%ld", count);
    const int file = open(name, O_WRONLY | O_CREAT);
    if (file < 0) return errno == ENOSPC ? count : -errno;
    close(file);
  }
}

// Returns the number of the last, plus one.
static long take_descriptors(void) {
  const int first = open("/data", O_RDONLY | O_DIRECTORY);
  int last = first;
  for (int next; (next = open("/data", O_RDONLY | O_DIRECTORY)) >= 0;) last = next;
  for (int each = first; each <= last; ++each) close(each);
  return last + 1;
}

// Makes folders in each other whose names have this length. Returns the length of the last path.
static long longest_path(long name_size) {
  char* path = strcpy((char*)buffer, "/data");
  long end = 5;
  for (;; end += name_size + 1) {
    path[end] = '/';
    memset(path + end + 1, 'x', name_size);
    path[end + 1 + name_size] = 0;
    if (mkdir(path, 0) != 0) return errno == ENAMETOOLONG ? end - 6 : -errno;
  }
}

static long longest_chain_of_links(void) {
  close(open("/data/link0", O_WRONLY | O_CREAT));
  for (long count = 0;; ++count) {
    char target[32], name[32];
    sprintf(target, "link%ld", count);
    sprintf(name, "/data/link%ld", count + 1);
    struct stat found;
    if (symlink(target, name) != 0 || stat(name, &found) != 0) return errno == ELOOP ? count : -1;
  }
}

// To the URL in the request's body, with the longest timeout. Returns how many it could start.
static long take_calls(tercet_text url, long body_size) {
  const tercet_text body = tercet_text_of((char*)buffer, body_size);
  long count = 0;
  while (tercet_call(TERCET_TEXT("POST"), url, TERCET_TEXT(""), body, 60000000000) > 0) ++count;
  return count;
}

static void echo(const tercet_event* event) {
  static char headers[kMaxHeaders] = "Padding: ";
  memset(headers + 9, 'x', kMaxHeaders - 11);
  memcpy(headers + kMaxHeaders - 2, "\r\n", 2);
  tercet_reply(event->id, 200, tercet_text_of(headers, kMaxHeaders), event->body);
}

static long release(void) {
  long answered = 0;
  for (; held > 0; --held) {
    answered += tercet_reply(first_held++, 200, TERCET_TEXT(""), TERCET_TEXT("")) == 0;
  }
  return answered;
}

static long measure(const char* verb, long number, const tercet_event* event) {
  if (strcmp(verb, "memory") == 0) return take_memory(number);
  if (strcmp(verb, "pages") == 0) return (long)__builtin_wasm_memory_size(0);
  if (strcmp(verb, "data") == 0) return take_data(number);
  if (strcmp(verb, "sum") == 0) return sum();
  if (strcmp(verb, "files") == 0) return take_files();
  if (strcmp(verb, "descriptors") == 0) return take_descriptors();
  if (strcmp(verb, "path") == 0) return longest_path(number);
  if (strcmp(verb, "links") == 0) return longest_chain_of_links();
  if (strcmp(verb, "random") == 0) return __wasi_random_get((uint8_t*)buffer, number);
  if (strcmp(verb, "calls") == 0) return take_calls(event->body, number);
  if (strcmp(verb, "results") == 0) return results;
  if (strcmp(verb, "received") == 0) return result_bytes;
  if (strcmp(verb, "release") == 0) return release();
  return -1;
}

int main(int argument_count, char** arguments) {
  (void)arguments;
  // So that no later request makes the allocator grow the memory among the hoarded pages.
  void* volatile room = malloc(5 * kMebibyte);
  free(room);

  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    char verb[16] = "", text[16];
    long number = 0;
    sscanf(event.target.data, "/%15[a-z]/%ld", verb, &number);
    if (event.kind == TERCET_CALL_RESULT) {
      results += event.status == 200;
      result_bytes += event.status == 200 ? (long)event.body.size : 0;
    } else if (strcmp(verb, "hold") == 0) {
      if (held++ == 0) first_held = event.id;
    } else if (strcmp(verb, "echo") == 0) {
      echo(&event);
    } else if (strcmp(verb, "noise") == 0) {
      fill(buffer, number);
      tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_text_of((char*)buffer, number));
    } else {
      const bool counts_arguments = strcmp(verb, "arguments") == 0;
      sprintf(text, "%ld", counts_arguments ? argument_count : measure(verb, number, &event));
      tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_string(text));
    }
  }
}
