// Computes for WORK instructions, and then traps or exits if DEATH says so. Otherwise it counts
// requests, until one asks for /trap. That makes a call first, so that it cannot be undone.
// After /doze it traps a second later, and takes no request meanwhile.
#include <unistd.h>

#include "common/burn.h"
#include "common/setting.h"
#include "tercet.h"

int main(void) {
  burn(setting("WORK", 0, 0, UINT32_MAX));
  const char* death = getenv("DEATH");
  if (death && strcmp(death, "trap") == 0) __builtin_trap();
  if (death) give_up(death, " are my last words\n");

  tercet_event event;
  for (char count = '1'; tercet_next(&event, TERCET_FOREVER); ++count) {
    if (tercet_equals(event.target, "/trap")) {
      const tercet_text none = TERCET_TEXT("");
      tercet_call(TERCET_TEXT("GET"), TERCET_TEXT("http://nowhere.test/"), none, none, 1000000);
      __builtin_trap();
    }
    tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_text_of(&count, 1));
    if (tercet_equals(event.target, "/doze")) {
      sleep(1);
      __builtin_trap();
    }
  }
}
