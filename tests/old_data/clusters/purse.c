// The guest of the stored clusters: a ledger that is small, and that every release's SDK compiles.
// It keeps its balances in memory, and each move in a file.
//
//   /move/FTA  moves A from account F to account T. Each is one digit.
//   /audit     replies with a Ledger whose balances and moves come from the file.
//
// A request whose path has another length only gets the Ledger in memory, as a move does too.
#include <fcntl.h>
#include <unistd.h>

#include "tercet.h"

typedef struct {
  int64_t drawn;  // When the program started.
  int64_t moves;
  int64_t balances[4];
} Ledger;

static void move(Ledger* ledger, const char digits[3]) {
  ledger->balances[digits[0] & 3] -= digits[2] - '0';
  ledger->balances[digits[1] & 3] += digits[2] - '0';
  ++ledger->moves;
}

static Ledger read_ledger(int file, int64_t drawn) {
  Ledger ledger = {.drawn = drawn};
  for (char digits[3]; pread(file, digits, 3, 3 * ledger.moves) == 3;) move(&ledger, digits);
  return ledger;
}

int main(void) {
  const int file = open("/data/moves", O_RDWR | O_CREAT, 0600);
  int64_t drawn;
  if (file < 0 || getentropy(&drawn, sizeof drawn) != 0) return 1;
  Ledger ledger = read_ledger(file, drawn);
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.target.size == strlen("/move/FTA")) {
      const char* digits = event.target.data + strlen("/move/");
      if (pwrite(file, digits, 3, 3 * ledger.moves) != 3) return 1;
      move(&ledger, digits);
    }
    const Ledger shown = tercet_equals(event.target, "/audit") ? read_ledger(file, drawn) : ledger;
    const tercet_text body = {(const char*)&shown, sizeof shown};
    tercet_reply(event.id, 200, TERCET_TEXT(""), body);
  }
}
