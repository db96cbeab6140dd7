# A sibling saw its caller's host name in its URL

Script: `sibling-gets-its-callers-url`. Found by a model that tested the fix which caused it. No release had it.

**How it showed.** A guest passed its request's headers on to `back.tercet`, whose `request.url` was then `http://shop.example.com/url`.

**Cause.** cd224cef took `Forwarded: by=_tercet` out of clients' requests, but not out of guests' calls.

**Mend.** Both drop it, by `is_client_origin`.

**Test.** `test_a_sibling_keeps_its_own_url_when_its_caller_passes_headers_on` in `test_javascript.py`.

**Cost.** None.
