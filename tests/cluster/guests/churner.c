// Each reply, and its state, depend on a constant that is nowhere but in its code.
#include <stdio.h>

#include "tercet.h"

static volatile unsigned long long state = 1;

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    state = state * 0x3c5a96e1d2b4870full + 1;
    char text[32];
    const int size = snprintf(text, sizeof text, "%llu", state);
    tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_text_of(text, size));
  }
}
