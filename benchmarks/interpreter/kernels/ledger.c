// The payments guest's work without its host calls: parse about 500 bytes of JSON, move the money,
// write the reply.
#include "payments/ledger.h"

#include <stdio.h>

#include "common/json_reader.h"
#include "common/json_writer.h"
#include "kernel.h"

enum { kAccounts = 1000, kBodies = 256, kRequests = 50000 };

typedef struct {
  uint64_t from, to, amount;
} Transfer;

static uint64_t* find_field(uint64_t name, void* context) {
  Transfer* transfer = context;
  if (name == WORD("from")) return &transfer->from;
  if (name == WORD("to")) return &transfer->to;
  return name == WORD("amount") ? &transfer->amount : NULL;
}

static tercet_text make_body(void) {
  enum { kCapacity = 1024 };
  char* body = calloc(kCapacity, 1);
  int size =
      sprintf(body,
              "{\"from\":%u,\"to\":%u,\"amount\":%u,\"currency\":\"EUR\",\"recurring\":false,"
              "\"reference\":\"order-%08x\",\"items\":[",
              next_random() % kAccounts, next_random() % kAccounts, next_random() % 9000 + 1,
              next_random());
  for (uint32_t items = 2 + next_random() % 5; items > 0; --items) {
    size +=
        sprintf(body + size, "{\"sku\":\"%X\",\"name\":\"%.*s\",\"quantity\":%u,\"price\":%u}%s",
                next_random(), (int)(10 + next_random() % 50),
                "Stainless steel mooring cleat with four countersunk bolts, large",
                next_random() % 12 + 1, next_random() % 20000, items > 1 ? "," : "]}");
  }
  return tercet_text_of(body, size);
}

KERNEL {
  ledger_open(kAccounts, 1000000, 1);
  tercet_text bodies[kBodies];
  for (int i = 0; i < kBodies; ++i) bodies[i] = make_body();

  uint64_t checksum = 0;
  for (uint64_t seq = 1; seq <= kRequests; ++seq) {
    Transfer transfer = {0};
    if (!json_read_object(bodies[next_random() % kBodies], find_field, &transfer)) abort();
    Account* from = ledger_account(transfer.from);
    Account* to = ledger_account(transfer.to);
    checksum += ledger_transfer(from, to, transfer.amount);

    char reply[128];
    char* end = put_number(PUT(reply, "{\"seq\":"), seq);
    end = PUT_FIELD(end, "from_balance", from->balance);
    end = PUT_FIELD(end, "to_balance", to->balance);
    for (const char* at = reply; at + 8 <= end; at += 8) checksum = checksum * 31 + load_word(at);
  }
  return checksum;
}
