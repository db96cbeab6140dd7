# A stranger's trailer refused the next client's payment

Script: `a-trailer-refuses-the-next-clients-payment`

Found by: a tester of clients and SDKs.

**How it showed.** Behind HAProxy, a stranger with no token sent the trailer `Connection: close`. 94 of 100 good payments between such requests got 400.

**The cause.** The reply kept the connection, by the head. llhttp took the trailer for a header, and refused the next message, which the proxy had put there for another client. A partner's trailer failed the next call likewise.

**The mend.** The parser puts llhttp's flags back as the head left them, so a trailer has no effect.

**The test.** `ServerTest.ATrailerDoesNotEndTheConnection`.

**The cost.** None.
