#include <stdio.h>

#include "tercet.h"

// Variables outlive the crash of any host. Only an upgrade needs them in a file.
static const char kSaved[] = "/data/issued";
static int issued;

static bool load(void) {
  FILE* file = fopen(kSaved, "r");
  return !file || (fscanf(file, "%d", &issued) == 1 && fclose(file) == 0);
}

static bool save(void) {
  FILE* file = fopen(kSaved, "w");
  return file && fprintf(file, "%d", issued) > 0 && fclose(file) == 0;
}

static void handle(const tercet_event* request) {
  char body[32];
  snprintf(body, sizeof body, "Ticket %d\n", ++issued);
  printf("Issued number %d\n", issued);
  tercet_reply(request->id, 200, TERCET_TEXT("Content-Type: text/plain\r\n"), tercet_string(body));
}

int main(void) {
  if (!load()) return 1;
  tercet_ask_to_save();
  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER) && event.kind == TERCET_REQUEST) handle(&event);
  // An upgrade has begun. Any status but 0 refuses it.
  return save() ? 0 : 1;
}
