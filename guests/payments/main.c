// The ledger's HTTP face. guests/payments/README.md says exactly what it answers.
#include "common/burn.h"
#include "common/json_reader.h"
#include "common/json_writer.h"
#include "common/setting.h"
#include "payments/answers.h"
#include "payments/ledger.h"
#include "payments/scratch.h"
#include "tercet.h"

static const uint64_t kMaxWork = 10000000000;

typedef enum { kTransfer, kAuthorize, kCapture, kVoid, kRefund, kBalance, kTotal, kNoRoute } Route;

typedef struct {
  uint64_t from, to, account, merchant, amount, payment, work;
} Fields;

static bool may_crash;

// A bug on demand. It is at the worst moment: money has left one account, and reached no other.
__attribute__((noinline)) _Noreturn static void crash_in_mid_transfer(void) {
  *(volatile uint64_t*)&ledger_account(0)->balance = 0;
  __builtin_trap();
}

static uint64_t* find_field(uint64_t name, void* context) {
  Fields* fields = context;
  if (name == WORD("amount")) return &fields->amount;
  if (name == WORD("from")) return &fields->from;
  if (name == WORD("to")) return &fields->to;
  if (name == WORD("account")) return &fields->account;
  if (name == WORD("merchant")) return &fields->merchant;
  if (name == WORD("payment")) return &fields->payment;
  if (name == WORD("work")) return &fields->work;
  if (name == WORD("crash") && may_crash) crash_in_mid_transfer();
  return NULL;
}

static inline bool ends_path(char c) { return c == '\0' || c == '?'; }

// For paths of 2 to 16 characters.
#define STARTS_WITH(text, path)                                                               \
  (sizeof(path) <= 9 ? load_prefix(text, sizeof(path) - 1) == WORD(path)                      \
                     : load_word(text) == WORD(path) && load_word(text + sizeof(path) - 9) == \
                                                            load_word(&path[sizeof(path) - 9]))
#define IS_PATH(text, path) (STARTS_WITH(text, path) && ends_path(text[sizeof(path) - 1]))

static Route route_of(const char* target) {
  if (IS_PATH(target, "/transfer")) return kTransfer;
  if (IS_PATH(target, "/authorize")) return kAuthorize;
  if (IS_PATH(target, "/capture")) return kCapture;
  if (STARTS_WITH(target, "/balance/")) return kBalance;
  if (IS_PATH(target, "/void")) return kVoid;
  if (IS_PATH(target, "/refund")) return kRefund;
  return IS_PATH(target, "/total") ? kTotal : kNoRoute;
}

static bool is_complete(Route route, const Fields* fields) {
  if (route != kTransfer && route != kAuthorize) return fields->payment != JSON_NOT_INTEGER;
  if (fields->amount == 0 || fields->amount == JSON_NOT_INTEGER) return false;
  if (route == kTransfer) return fields->from != JSON_NOT_INTEGER && fields->to != JSON_NOT_INTEGER;
  return fields->account != JSON_NOT_INTEGER && fields->merchant != JSON_NOT_INTEGER;
}

// Each handler appends its fields at `*out` if it succeeds.

static Outcome transfer(const Fields* fields, char** out) {
  Account* from = ledger_account(fields->from);
  Account* to = ledger_account(fields->to);
  if (!from || !to) return kUnknownAccount;
  const Outcome outcome = ledger_transfer(from, to, fields->amount);
  if (outcome != kDone) return outcome;
  *out = PUT_FIELD(*out, "from_balance", from->balance);
  *out = PUT_FIELD(*out, "to_balance", to->balance);
  return kDone;
}

static Outcome authorize(const Fields* fields, char** out) {
  Account* account = ledger_account(fields->account);
  Account* merchant = ledger_account(fields->merchant);
  if (!account || !merchant) return kUnknownAccount;
  uint64_t payment;
  const Outcome outcome = ledger_authorize(account, merchant, fields->amount, &payment);
  if (outcome != kDone) return outcome;
  *out = PUT_FIELD(*out, "payment", payment);
  *out = PUT_FIELD(*out, "balance", account->balance);
  return kDone;
}

static Outcome advance(const Fields* fields, PaymentState next, char** out) {
  Payment* payment = ledger_payment(fields->payment);
  if (!payment) return kUnknownPayment;
  const Outcome outcome = ledger_advance(payment, next);
  if (outcome != kDone) return outcome;
  *out = PUT_FIELD(*out, "balance", ledger_account(payment->account)->balance);
  *out = PUT_FIELD(*out, "merchant_balance", ledger_account(payment->merchant)->balance);
  return kDone;
}

static Outcome balance(const char* id, char** out) {
  uint64_t number = 0;
  const char* at = id;
  for (; *at >= '0' && *at <= '9'; ++at) number = number * 10 + (*at - '0');
  const Account* account = ledger_account(number);
  if (at == id || at - id > 18 || !ends_path(*at) || !account) return kUnknownAccount;
  *out = PUT_FIELD(*out, "balance", account->balance);
  *out = PUT_FIELD(*out, "held", account->held);
  return kDone;
}

static Outcome handle(const tercet_event* request, char** out) {
  const Route route = route_of(request->target.data);
  if (route == kNoRoute) return kUnknownPath;
  if (route == kBalance || route == kTotal) {
    if (!IS_PATH(request->method.data, "GET")) return kWrongMethod;
    if (route == kBalance) return balance(request->target.data + strlen("/balance/"), out);
    *out = PUT_FIELD(*out, "total", ledger_total());
    return kDone;
  }
  if (!IS_PATH(request->method.data, "POST")) return kWrongMethod;

  const uint64_t missing = JSON_NOT_INTEGER;
  Fields fields = {missing, missing, missing, missing, missing, missing, .work = 0};
  if (!json_read_object(request->body, find_field, &fields)) return kMalformedBody;
  if (!is_complete(route, &fields) || fields.work > kMaxWork) return kMalformedBody;
  if (fields.work) burn(fields.work);

  if (route == kTransfer) return transfer(&fields, out);
  if (route == kAuthorize) return authorize(&fields, out);
  return advance(&fields,
                 route == kCapture ? kCaptured
                 : route == kVoid  ? kVoided
                                   : kRefunded,
                 out);
}

int main(void) {
  may_crash = setting("MAY_CRASH", 0, 0, 1);
  const uint64_t taken =
      ledger_open(setting("ACCOUNTS", 1000, 1, 10000000),
                  setting("BALANCE", 1000000, 0, 100000000000), setting("STATE_MIB", 1, 1, 2048));
  Scratch scratch = scratch_open(setting("SCRATCH_MIB", 0, 0, 1024));

  char reply[128];
  char* const after_seq_name = PUT(reply, "{\"seq\":");
  tercet_event request;
  tercet_ask_to_save();
  for (uint64_t seq = taken + 1; tercet_next(&request, TERCET_FOREVER); ++seq) {
    if (request.kind == TERCET_SAVE) {
      ledger_save(seq - 1);
      break;
    }
    if (scratch.pages) scratch_write(&scratch, seq);
    char* end = put_number(after_seq_name, seq);
    const Outcome outcome = handle(&request, &end);
    if (outcome != kDone) end = stpcpy(end, kAnswers[outcome].error);
    reply_json(request.id, kAnswers[outcome].status, reply, end);
  }
}
