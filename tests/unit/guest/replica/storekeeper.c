// Keeps a value of the size that a request's path gives, and finds it by way of an index.
#include "tercet_store.h"

static char large[1 << 20];

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    const size_t size = atoi(event.target.data + 1);
    memset(large, 'v', size);
    tercet_put(TERCET_TEXT("latest"), TERCET_TEXT("order/1"));
    tercet_put(TERCET_TEXT("order/1"), tercet_text_of(large, size));
    if (tercet_commit() != 0) abort();

    tercet_text text;
    const bool is_found = tercet_get(TERCET_TEXT("latest"), &text) && tercet_get(text, &text);
    tercet_reply(event.id, is_found ? 200 : 404, TERCET_TEXT(""), text);
  }
}
