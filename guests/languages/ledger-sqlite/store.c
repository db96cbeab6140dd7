#include "store.h"

#include <sqlite3.h>
#include <unistd.h>

#include "common/setting.h"

#if SQLITE_VERSION_NUMBER < 3047000
#error "With its default locks for WASI, an older SQLite does not roll back after a crash."
#endif

// One program has the folder, so it never has to look for another's changes. The journal is for
// `upgrade --force`, which may stop it in mid-commit. A write-ahead log would cost more: its
// checksums run in the interpreter, while the journal's extra writes are the host's work.
static const char kSchema[] =
    "PRAGMA page_size = 1024; PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = PERSIST;"
    "PRAGMA synchronous = OFF; PRAGMA cache_size = -8192;"
    "CREATE TABLE IF NOT EXISTS counter(requests INTEGER);"
    "CREATE TABLE IF NOT EXISTS account(id INTEGER PRIMARY KEY, balance INTEGER, held INTEGER);"
    "CREATE TABLE IF NOT EXISTS payment(id INTEGER PRIMARY KEY, account INTEGER, merchant INTEGER,"
    "                                   amount INTEGER, state INTEGER)";

typedef enum {
  kBegin,
  kCommit,
  kGetRequests,
  kAddCounter,
  kSetRequests,
  kAddAccount,
  kGetAccount,
  kSetAccount,
  kGetTotal,
  kAddPayment,
  kDropPayment,
  kGetPayment,
  kSetState,
  kStatementCount,
} Statement;

static const char* const kStatements[kStatementCount] = {
    [kBegin] = "BEGIN",
    [kCommit] = "COMMIT",
    [kGetRequests] = "SELECT requests FROM counter",
    [kAddCounter] = "INSERT INTO counter VALUES (0)",
    [kSetRequests] = "UPDATE counter SET requests = ? WHERE rowid = 1",
    [kAddAccount] = "INSERT INTO account VALUES (?, ?, 0)",
    [kGetAccount] = "SELECT balance, held FROM account WHERE id = ?",
    [kSetAccount] = "UPDATE account SET balance = ?2, held = ?3 WHERE id = ?1",
    [kGetTotal] = "SELECT sum(balance + held) FROM account",
    [kAddPayment] = "INSERT INTO payment VALUES (NULL, ?, ?, ?, ?)",
    [kDropPayment] = "DELETE FROM payment WHERE id = ?",
    [kGetPayment] = "SELECT account, merchant, amount, state FROM payment WHERE id = ?",
    [kSetState] = "UPDATE payment SET state = ?2 WHERE id = ?1",
};

static sqlite3* database;
static sqlite3_stmt* prepared[kStatementCount];
static uint64_t requests;
static uint64_t kept;

// A failure is such as a full folder. The exit undoes the request, and its client gets 500.
static void check(bool succeeded) {
  if (!succeeded) give_up(sqlite3_errmsg(database), "\n");
}

// True if it gave a row, whose columns are then in `row`.
static bool run(Statement which, const uint64_t* parameters, uint64_t* row) {
  sqlite3_stmt* statement = prepared[which];
  for (int i = sqlite3_bind_parameter_count(statement); i > 0; --i) {
    sqlite3_bind_int64(statement, i, parameters[i - 1]);
  }
  const int result = sqlite3_step(statement);
  check(result == SQLITE_ROW || result == SQLITE_DONE);
  for (int i = sqlite3_data_count(statement); i-- > 0;) row[i] = sqlite3_column_int64(statement, i);
  sqlite3_reset(statement);
  return result == SQLITE_ROW;
}

#define CHANGE(statement, ...) run(statement, (const uint64_t[]){__VA_ARGS__}, NULL)

void store_open(uint32_t accounts, uint64_t balance, uint64_t payments_kept) {
  kept = payments_kept;
  sqlite3_temp_directory = sqlite3_mprintf("/data");  // A guest has no /tmp.
  // SQLite's lock is a folder, which outlives the program that held it.
  rmdir("/data/ledger.db.lock");
  check(sqlite3_open("/data/ledger.db", &database) == SQLITE_OK);
  check(sqlite3_exec(database, kSchema, NULL, NULL, NULL) == SQLITE_OK);
  for (int i = 0; i < kStatementCount; ++i) {
    check(sqlite3_prepare_v2(database, kStatements[i], -1, &prepared[i], NULL) == SQLITE_OK);
  }
  if (run(kGetRequests, NULL, &requests)) return;
  run(kBegin, NULL, NULL);
  run(kAddCounter, NULL, NULL);
  for (uint32_t id = 0; id < accounts; ++id) CHANGE(kAddAccount, id, balance);
  store_commit();
}

uint64_t store_begin(void) {
  run(kBegin, NULL, NULL);
  CHANGE(kSetRequests, ++requests);
  return requests;
}

void store_commit(void) { run(kCommit, NULL, NULL); }

typedef struct {
  uint64_t id;
  uint64_t money[2];
} Row;
typedef enum { kBalance, kHeld } Pocket;

static bool load(uint64_t id, Row* account) {
  account->id = id;
  return run(kGetAccount, &id, account->money);
}

// They may be the same account, and then both rows end up right.
static Outcome move(Row* from, Pocket out_of, Row* to, Pocket into, uint64_t amount) {
  if (from->money[out_of] < amount) return kInsufficientFunds;
  from->money[out_of] -= amount;
  if (from->id == to->id) {
    from->money[into] += amount;
    *to = *from;
  } else {
    to->money[into] += amount;
    CHANGE(kSetAccount, to->id, to->money[kBalance], to->money[kHeld]);
  }
  CHANGE(kSetAccount, from->id, from->money[kBalance], from->money[kHeld]);
  return kDone;
}

Outcome store_transfer(uint64_t from_id, uint64_t to_id, uint64_t amount, uint64_t reply[2]) {
  Row from, to;
  if (!load(from_id, &from) || !load(to_id, &to)) return kUnknownAccount;
  const Outcome outcome = move(&from, kBalance, &to, kBalance, amount);
  reply[0] = from.money[kBalance];
  reply[1] = to.money[kBalance];
  return outcome;
}

Outcome store_authorize(uint64_t account, uint64_t merchant, uint64_t amount, uint64_t reply[2]) {
  Row payer, payee;
  if (!load(account, &payer) || !load(merchant, &payee)) return kUnknownAccount;
  const Outcome outcome = move(&payer, kBalance, &payer, kHeld, amount);
  if (outcome != kDone) return outcome;
  CHANGE(kAddPayment, account, merchant, amount, kAuthorized);
  reply[0] = sqlite3_last_insert_rowid(database);
  if (reply[0] > kept) {
    // The oldest makes way. If it is still authorized, it expires.
    uint64_t balances[2];
    if (store_advance(reply[0] - kept, kVoided, balances) == kDone) check(load(account, &payer));
    CHANGE(kDropPayment, reply[0] - kept);
  }
  reply[1] = payer.money[kBalance];
  return kDone;
}

Outcome store_advance(uint64_t payment, PaymentState next, uint64_t reply[2]) {
  enum { kAccount, kMerchant, kAmount, kState, kColumns };
  uint64_t paid[kColumns];
  if (!run(kGetPayment, &payment, paid)) return kUnknownPayment;
  if (paid[kState] != (next == kRefunded ? kCaptured : kAuthorized)) return kWrongState;
  Row payer, other;
  Row* merchant = paid[kMerchant] == paid[kAccount] ? &payer : &other;
  check(load(paid[kAccount], &payer) && load(paid[kMerchant], merchant));
  const Outcome outcome =
      next == kRefunded
          ? move(merchant, kBalance, &payer, kBalance, paid[kAmount])
          : move(&payer, kHeld, next == kCaptured ? merchant : &payer, kBalance, paid[kAmount]);
  if (outcome == kDone) CHANGE(kSetState, payment, next);
  reply[0] = payer.money[kBalance];
  reply[1] = merchant->money[kBalance];
  return outcome;
}

Outcome store_balance(uint64_t account, uint64_t reply[2]) {
  return run(kGetAccount, &account, reply) ? kDone : kUnknownAccount;
}

uint64_t store_total(void) {
  uint64_t total = 0;
  run(kGetTotal, NULL, &total);
  return total;
}
