# Rust scan undoes its own writes

Script: `rust-scan-undoes-its-own-writes`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** Accounts held 40000 before moving fees, and 39640 after.

**Cause.** The scan visited 16 entries that it had read ahead.

**Mend.** A write drops what was read ahead.

**Test.** `test_rust_sees_what_its_visitor_writes_ahead`

**Cost.** A scan that writes reads once for each key.
