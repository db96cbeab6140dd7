// Runs each request's body as SQL on /data/ledger.db, and answers with the rows, one to a line.
// `SELECT crash()` traps, and `SELECT call()` makes an outbound call. A request for /other uses a
// second connection, whose transaction stays open between requests.
#include <sqlite3.h>
#include <unistd.h>

#include "tercet.h"

static int add_row(void* rows, int count, char** values, char** names) {
  (void)names;
  for (int i = 0; i < count; ++i) {
    sqlite3_str_appendf(rows, "%s%c", values[i], i + 1 < count ? '|' : '\n');
  }
  return 0;
}

static void crash(sqlite3_context* context, int count, sqlite3_value** values) {
  (void)context, (void)count, (void)values;
  __builtin_trap();
}

static void call(sqlite3_context* context, int count, sqlite3_value** values) {
  (void)context, (void)count, (void)values;
  tercet_call(TERCET_TEXT("POST"), TERCET_TEXT("http://nowhere.invalid/"), TERCET_TEXT(""),
              TERCET_TEXT(""), 1000000000);
}

static sqlite3* open_ledger(void) {
  sqlite3* database;
  if (sqlite3_open("/data/ledger.db", &database) != SQLITE_OK) exit(1);
  sqlite3_create_function(database, "crash", 0, SQLITE_UTF8, NULL, crash, NULL, NULL);
  sqlite3_create_function(database, "call", 0, SQLITE_UTF8, NULL, call, NULL, NULL);
  return database;
}

int main(void) {
  sqlite3_temp_directory = sqlite3_mprintf("/data");  // A guest has no /tmp.
  rmdir("/data/ledger.db.lock");                      // The last program may have held it.
  sqlite3 *const usual = open_ledger(), *const other = open_ledger();
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind != TERCET_REQUEST) continue;
    sqlite3* const database = tercet_equals(event.target, "/other") ? other : usual;
    sqlite3_str* rows = sqlite3_str_new(database);
    const bool done = sqlite3_exec(database, event.body.data, add_row, rows, NULL) == SQLITE_OK;
    if (!done) sqlite3_str_appendall(rows, sqlite3_errmsg(database));
    if (!sqlite3_get_autocommit(usual)) sqlite3_exec(usual, "ROLLBACK", NULL, NULL, NULL);
    tercet_reply(event.id, done ? 200 : 400, TERCET_TEXT(""),
                 tercet_text_of(sqlite3_str_value(rows), sqlite3_str_length(rows)));
    sqlite3_free(sqlite3_str_finish(rows));
  }
}
