// Some routes of test_scans.py.
#include "tercet_scan.h"

static char text[4096], other[32];
static unsigned rows;

static tercet_text row(char* into, unsigned number, const char* end) {
  return tercet_text_of(into, sprintf(into, "row/%u%s", number % 10000, end));
}

static void commit(void) {
  if (tercet_commit() != 0) abort();
}

// Deletes a row, and adds its value to another or to a new one.
static void move_a_row(unsigned step) {
  tercet_cursor cursor = tercet_keys(TERCET_TEXT("row/"), row(other, step * 7919, ""));
  tercet_text from, value;
  if (!tercet_next_key(&cursor, &from) || !tercet_get(from, &value)) return;
  int size = sprintf(text, "%s", value.data);
  tercet_delete(from);
  const tercet_text to = row(other, step * 104729, step % 2 ? "x" : "");
  if (tercet_get(to, &value)) size += sprintf(text + size, "%s", value.data);
  tercet_put(to, tercet_text_of(text, size));
  commit();
}

// It moves a row after each `stride` keys.
static int audit(unsigned stride) {
  tercet_scan scan;
  tercet_begin_scan(&scan, TERCET_TEXT("row/"), TERCET_TEXT(""));
  unsigned keys = 0;
  size_t size = 0;
  int result;
  for (tercet_text key, value; (result = tercet_scan_next(&scan, &key, &value)) == 0;) {
    size += value.size;
    if (++keys % stride == 0) move_a_row(keys / stride);
  }
  tercet_end_scan(&scan);
  if (result != TERCET_STORE_NO_KEY) return sprintf(text, "%d", result == TERCET_STORE_TOO_LARGE);
  return sprintf(text, "%u %zu %u", keys, size, keys / stride);
}

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    int size = 0;
    if (tercet_equals(event.target, "/audit")) size = audit(500);
    if (tercet_equals(event.target, "/overtaken")) size = audit(1);
    if (tercet_equals(event.target, "/fill")) {
      for (const unsigned end = rows + 500; rows < end; ++rows)
        tercet_put(row(other, rows, ""), TERCET_TEXT("abc"));
      commit();
    }
    tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_text_of(text, size));
  }
}
