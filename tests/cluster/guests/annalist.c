// A ledger of numbered payments in the store. Each one's bytes follow from its number, and do not
// compress. SIZE in its environment says how many they are, and IDS=random scatters their keys.
//
//   /pay/N       stores payment N, and gives its first word
//   /payment/N   gives that word, or 404, or 500 if any byte is wrong
//   /fill/N      stores the next N payments, and gives the count of all
//   /audit/N     checks up to 2,000 payments from N on, and gives the next number
//   /time/N      gives the nanoseconds that it takes to check every Nth payment
//   /spoil/N     overwrites the first N payments, and crashes
#include <stdio.h>

#include "tercet_store.h"

enum { kPerCommit = 200, kPerAudit = 2000, kMostWords = 2000 };

static uint32_t words[kMostWords];
static size_t size = 300;
static bool scatters;

static tercet_text key_of(uint32_t number) {
  static char key[16] = "pay/";
  const uint64_t id = scatters ? number * 0x9e3779b97f4a7c15 : number;
  for (int at = 0; at < 8; ++at) key[4 + at] = (char)(id >> (56 - 8 * at));
  return tercet_text_of(key, 12);
}

static tercet_text payment(uint32_t number) {
  uint32_t word = number;
  for (size_t at = 0; at < size / 4; ++at) words[at] = word = (word ^ word >> 15) * 0x2c1b3c6d + 1;
  return tercet_text_of((const char*)words, size);
}

static int check(uint32_t number) {
  tercet_text stored;
  if (!tercet_get(key_of(number), &stored)) return 404;
  const tercet_text expected = payment(number);
  uint32_t difference = stored.size != size;
  for (size_t at = 0; stored.size == size && at < size / 4; ++at) {
    uint32_t word;
    memcpy(&word, stored.data + 4 * at, 4);
    difference |= word ^ ((const uint32_t*)expected.data)[at];
  }
  return difference ? 500 : 200;
}

static uint32_t count(void) {
  tercet_text stored;
  uint32_t total = 0;
  if (tercet_get(TERCET_TEXT("count"), &stored)) memcpy(&total, stored.data, sizeof total);
  return total;
}

static int commit(uint32_t added) {
  const uint32_t total = count() + added;
  tercet_put(TERCET_TEXT("count"), tercet_text_of((const char*)&total, sizeof total));
  return tercet_commit() == 0 ? 200 : 507;
}

static int fill(uint32_t wanted) {
  int status = 200;
  while (wanted > 0 && status == 200) {
    const uint32_t first = count(), some = wanted < kPerCommit ? wanted : kPerCommit;
    for (uint32_t at = first; at < first + some; ++at) tercet_put(key_of(at), payment(at));
    status = commit(some);
    wanted -= some;
  }
  return status;
}

static int serve(const char* path, uint32_t number, uint64_t* answer) {
  int status = 200;
  if (strncmp(path, "/pay/", 5) == 0) {
    tercet_put(key_of(number), payment(number));
    *answer = words[0];
    return commit(1);
  }
  if (strncmp(path, "/payment/", 9) == 0) {
    status = check(number);
    *answer = words[0];
  } else if (strncmp(path, "/fill/", 6) == 0) {
    status = fill(number);
    *answer = count();
  } else if (strncmp(path, "/audit/", 7) == 0) {
    const uint32_t end = count() < number + kPerAudit ? count() : number + kPerAudit;
    for (*answer = number; *answer < end && status == 200; ++*answer) status = check(*answer);
  } else if (strncmp(path, "/time/", 6) == 0) {
    const uint32_t end = count();
    const int64_t began = tercet_now();
    for (uint32_t at = 0; at < end && status == 200; at += number) status = check(at);
    *answer = tercet_now() - began;
  } else {
    for (uint32_t at = 0; at < number; ++at) {
      tercet_put(key_of(at), payment(at + 1));
      if (at % kPerCommit == 0 && tercet_commit() != 0) break;
    }
    abort();
  }
  return status;
}

int main(void) {
  const char* const wanted_size = getenv("SIZE");
  if (wanted_size) size = strtoul(wanted_size, NULL, 10);
  scatters = getenv("IDS") != NULL;
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    uint64_t answer = 0;
    const char* const path = event.target.data;
    const int status = serve(path, strtoul(strrchr(path, '/') + 1, NULL, 10), &answer);
    char text[24];
    tercet_reply(event.id, status, TERCET_TEXT(""),
                 tercet_text_of(text, sprintf(text, "%llu", answer)));
  }
}
