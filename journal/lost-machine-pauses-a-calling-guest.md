# A lost machine leaves a guest that makes calls without a reply for 2.5 s

Script: `lost-machine-pauses-a-calling-guest`. Found by: the check of the promises on commit e43d575a. **This is open, and no fix has been tried.**

**How it shows.** A machine with the leaders of the controllers and of etcd is lost. Delivery resumes after 0.8 s, yet some clients wait 2.1 to 2.5 s. That was so in 4 of 26 episodes, at load averages of 24 to 95.
Commit 9f02c04a had it in none of 8, at a load of 22, so it is not known whether this is new.

**The likely cause.** The pause is a slip, which puts the guest on rung 8 or 9. Each of a request's calls then waits out that rung, and so does its reply.

**A way to mend it.** A step that follows a call's result should not wait the whole rung again.

**Test.** The rule `short-pause` of `tests/promises/run.py --long --timed` fails now and then. There is none yet that fails every time.
