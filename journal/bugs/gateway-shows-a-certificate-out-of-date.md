# A gateway showed a certificate that was not yet valid

Script: `gateway-shows-a-certificate-out-of-date`

Found by: a model's outside check of clients and connectors.

**How it showed.** Clients failed once tomorrow's certificate lay beside today's.

**Cause.** The later expiry alone decided.

**Mend.** One that is valid now comes first, also if it is a wildcard, and also in a guest's file of client certificates.

**Test.** `OneThatIsNotYetValidDisplacesNone`

**Cost.** None.
