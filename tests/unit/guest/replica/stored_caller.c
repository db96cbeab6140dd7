// It uses stored calls, and nothing else that came with them.
#include "tercet_timers.h"

int main(void) {
  tercet_store_call(TERCET_TEXT("name"), &(tercet_stored_call){.url = TERCET_TEXT("http://bank/")});
  return tercet_commit();
}
