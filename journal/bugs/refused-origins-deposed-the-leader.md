# Refused origins deposed the leader

Script: `refused-origins-depose-the-leader`

Found by: a model's outside check of what one tenant can do to others, at 6b688480.

**How it showed.** A tenant posted deployments with 11,800 origins, which were refused. The leader changed three times in 20 s.

**Cause.** The operator's rules were applied on the leader's loop before the size was checked, and each origin was looked for in a list of all the others.

**Fix.** Admission measures the settings first, off the loop. The rules, and the list of former origins, use sets. A command may name at most 256 origins for certificates, since 30,000 empty names each had all the guest's origins parsed.

**Tests.** `Admission.SettingsAreMeasuredBeforeTheirOriginsAreRead` and `Admission.CertificatesAreCountedBeforeTheirOriginsAreLookedUp`.

**Cost.** None.
