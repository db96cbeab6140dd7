// Replies with a number from each of libc's secure generators.
#include <stdio.h>

#include "tercet.h"

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    unsigned long long wide;
    arc4random_buf(&wide, sizeof wide);
    char text[64];
    snprintf(text, sizeof text, "%llu %u %u", wide, arc4random(), arc4random_uniform(UINT32_MAX));
    tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_string(text));
  }
}
