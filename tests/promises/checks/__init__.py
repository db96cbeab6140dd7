"""Each check reads a record, and yields (rule, evidence) for whatever breaks a promise."""

from . import (answers, calls, credentials, deliveries, diary, door, operator, pressure, schedule,
               sharing, tenants, windows)

ALL = [*answers.CHECKS, *calls.CHECKS, *credentials.CHECKS, *deliveries.CHECKS, *diary.CHECKS,
       *door.CHECKS, *operator.CHECKS, *pressure.CHECKS, *schedule.CHECKS, *sharing.CHECKS,
       *tenants.CHECKS, *windows.CHECKS]

# A machine too busy to run the cluster breaks these, so they count only when asked for.
TIMED_RULES = {"short-pause", "rebuilt-in-time", "unshifted", "stops-at-once", "sheds",
               "spares-the-quiet", "learner-given-up", "repair-not-delayed", "pinned-stays",
               "quiet-hardly-waits", "release-unshifted", "others-deploy", "left-with-no-pause",
               "learner-kept", "comes-down", "hop-fails-in-time", "move-refuses-nothing",
               "retry-joins", "rotation-fails-nothing", "standby-steps-in", "overload-is-cut",
               "withdraws", "site-loses-a-second"}
