# A webhook that no gateway would send was committed

Script: `unsendable-webhook-is-committed`. Found by a model's outside check.

**How it showed.** URLs with `user:password@` or a doubled scheme were committed and never delivered, and the log had the password.

**Cause.** The commit checked only the scheme and the characters.

**Mend.** The commit checks the host and the port. Its verdict is replicated, so it shares no code with the gateway's, and a test compares the two. Credentials become `Authorization: Basic`, in webhooks that were stored earlier too. Refusing them would have failed the payment that is committed with them. The gateway's reason quotes none.

**Test.** `WebhookUrls.*` in `last_room_test.cpp`.

**Cost.** It needs settings of format 5. Until then the log's line names the origin as it was written.
