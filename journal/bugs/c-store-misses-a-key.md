# C's `tercet_get` missed a stored key

Script: `c-store-misses-a-key`

Found by: the audit of commit 9f02c04a.

**How it showed.** A program looked a key up in an index, and then looked up what it had found. The second look-up said that there was no such key.

**The cause.** The second key lay in the buffer for values. That was moved to make room for the larger value, and the host was then asked again with the freed key. A value that just filled the buffer overwrote the key in the same way.

**The mend.** A value that does not fit is read into a new buffer, and the old one is freed afterwards. The SDKs for Go, Rust and JavaScript give out copies of values, and do not have the bug.

**The test.** `GuestFiles.InCTheKeyOfAGetMayBeTheValueOfTheLast`.

**The cost.** None. A guest must be built again with the new header.
