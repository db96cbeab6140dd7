// Answers each request with its number. /work/MS first computes for so long. /job/MS starts a job
// of that length, which looks for input every 10 ms.
#include <stdio.h>

#include "tercet.h"

enum { kSliceMs = 10 };

static void compute(int milliseconds) {
  const int64_t end = tercet_now() + milliseconds * 1000000LL;
  while (tercet_now() < end) {
    for (volatile int round = 0; round < 200; ++round) {
    }
  }
}

static int number_after(const char* route, const tercet_event* event) {
  if (strncmp(event->target.data, route, strlen(route)) != 0) return 0;
  return (int)strtol(event->target.data + strlen(route), NULL, 10);
}

int main(void) {
  int requests = 0;
  int job_ms = 0;
  for (;;) {
    tercet_event event;
    if (tercet_next(&event, job_ms > 0 ? 0 : TERCET_FOREVER)) {
      compute(number_after("/work/", &event));
      job_ms += number_after("/job/", &event);
      char number[16];
      snprintf(number, sizeof number, "%d", ++requests);
      tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_string(number));
    } else {
      compute(kSliceMs);
      job_ms -= kSliceMs;
    }
    tercet_mark_work(job_ms > 0);
  }
}
