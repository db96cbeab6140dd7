# SQLite failed once its tables were not tiny

Script: `sqlite-has-no-temporary-folder`

Found by: a tester of clients and SDKs.

**How it showed.** Set up as files.md said, SQLite gave "disk I/O error" for two updates of 2,000 rows in one transaction, and for large sorts. Nothing was lost or torn.

**The cause.** Those need a temporary file, and SQLite looked for `/tmp`. A guest has only `/data`.

**The mend.** The recipe was wrong, and not the host. It and both examples now set `sqlite3_temp_directory`. A guest that is built already needs only `--env=SQLITE_TMPDIR=/data`.

**The test.** `test_statements_that_need_temporary_files_work`.

**The cost.** Temporary files count towards `--data-mib`.
