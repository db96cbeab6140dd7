# A Go package started in the wrong zone

Script: `go-package-starts-in-the-wrong-zone`. Found by: a model's outside check of 6b688480.

**How it showed.** A package that did not import the SDK computed a local midnight as it started, and was five hours early. `time.LoadLocation` failed there too.

**Cause.** The SDK's `init` read `TZ` and brought the zones. Go starts packages in the order of their paths, so most start before `tercet`.

**Fix.** The overlay puts both into the package `time`, which also serves a program with no SDK. Without the overlay, no code of ours can run early enough, since every path of the module sorts late. There the SDK sees that `time.Local` has been used already, and panics with the reason.

The SDK's other early work was looked at. A call that is made before it fails with an error, and the heap's limit changes no answer.

**Test.** `test_a_package_that_starts_before_the_sdk_has_the_zones_or_fails_aloud`

**Cost.** A program with the overlay and no SDK grows by the zones' 0.4 MB.
