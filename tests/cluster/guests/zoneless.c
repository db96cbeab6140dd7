// Logs the local hour at which 1970 began in UTC, and serves nothing. It does not include tercet.h.
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  const time_t start = 0;
  printf("hour %d\n", localtime(&start)->tm_hour);
  fflush(stdout);
  for (;;) sleep(3600);
}
