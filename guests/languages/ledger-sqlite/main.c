// The ledger of guests/payments/README.md, with all its state in SQLite, so it has nothing to save.
#include "common/json_reader.h"
#include "common/json_writer.h"
#include "common/setting.h"
#include "payments/answers.h"
#include "store.h"

enum { kPaymentsPerMib = 65536 };

typedef struct {
  uint64_t from, to, account, merchant, amount, payment;
} Fields;

// The fields of a reply that is no error.
typedef struct {
  const char* names[2];
  uint64_t numbers[2];
} Reply;

static uint64_t* find_field(uint64_t name, void* context) {
  Fields* fields = context;
  if (name == WORD("amount")) return &fields->amount;
  if (name == WORD("from")) return &fields->from;
  if (name == WORD("to")) return &fields->to;
  if (name == WORD("account")) return &fields->account;
  if (name == WORD("merchant")) return &fields->merchant;
  return name == WORD("payment") ? &fields->payment : NULL;
}

static bool has_order(uint64_t first, uint64_t second, uint64_t amount) {
  return first != JSON_NOT_INTEGER && second != JSON_NOT_INTEGER && amount != JSON_NOT_INTEGER &&
         amount != 0;
}

static Outcome get(const tercet_event* request, tercet_text path, Reply* reply) {
  if (!tercet_equals(request->method, "GET")) return kWrongMethod;
  if (tercet_equals(path, "/total")) {
    *reply = (Reply){{"total", NULL}, {store_total()}};
    return kDone;
  }
  const char* id = path.data + strlen("/balance/");
  const size_t digits = strspn(id, "0123456789");
  if (digits == 0 || digits > 18 || id + digits != path.data + path.size) return kUnknownAccount;
  *reply = (Reply){.names = {"balance", "held"}};
  return store_balance(strtoull(id, NULL, 10), reply->numbers);
}

static Outcome handle(const tercet_event* request, Reply* reply) {
  const char* target = request->target.data;
  const tercet_text path = tercet_text_of(target, strcspn(target, "?"));
  if (tercet_equals(path, "/total") || strncmp(target, "/balance/", strlen("/balance/")) == 0) {
    return get(request, path, reply);
  }
  const bool transfers = tercet_equals(path, "/transfer");
  const bool authorizes = tercet_equals(path, "/authorize");
  const PaymentState next = tercet_equals(path, "/capture")  ? kCaptured
                            : tercet_equals(path, "/void")   ? kVoided
                            : tercet_equals(path, "/refund") ? kRefunded
                                                             : kAuthorized;
  if (!transfers && !authorizes && next == kAuthorized) return kUnknownPath;
  if (!tercet_equals(request->method, "POST")) return kWrongMethod;

  const uint64_t missing = JSON_NOT_INTEGER;
  Fields fields = {missing, missing, missing, missing, missing, missing};
  if (!json_read_object(request->body, find_field, &fields)) return kMalformedBody;
  if (transfers) {
    if (!has_order(fields.from, fields.to, fields.amount)) return kMalformedBody;
    *reply = (Reply){.names = {"from_balance", "to_balance"}};
    return store_transfer(fields.from, fields.to, fields.amount, reply->numbers);
  }
  if (authorizes) {
    if (!has_order(fields.account, fields.merchant, fields.amount)) return kMalformedBody;
    *reply = (Reply){.names = {"payment", "balance"}};
    return store_authorize(fields.account, fields.merchant, fields.amount, reply->numbers);
  }
  if (fields.payment == missing) return kMalformedBody;
  *reply = (Reply){.names = {"balance", "merchant_balance"}};
  return store_advance(fields.payment, next, reply->numbers);
}

int main(void) {
  store_open(setting("ACCOUNTS", 1000, 1, 10000000), setting("BALANCE", 1000000, 0, 100000000000),
             setting("STATE_MIB", 1, 1, 2048) * kPaymentsPerMib);
  tercet_ready();
  for (tercet_event request; tercet_next(&request, TERCET_FOREVER);) {
    char text[160];
    const uint64_t seq = store_begin();
    char* end = put_number(PUT(text, "{\"seq\":"), seq);
    Reply reply;
    const Outcome outcome = handle(&request, &reply);
    store_commit();

    if (outcome != kDone) end = stpcpy(end, kAnswers[outcome].error);
    for (int i = 0; outcome == kDone && i < 2 && reply.names[i]; ++i) {
      char* after_name = stpcpy(PUT(end, ",\""), reply.names[i]);
      end = put_number(PUT(after_name, "\":"), reply.numbers[i]);
    }
    reply_json(request.id, kAnswers[outcome].status, text, end);
  }
}
