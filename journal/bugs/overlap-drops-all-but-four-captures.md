# An overlap drops work after four calls in all

Script: `overlap-drops-all-but-four-captures`. Part of K11.

Found by: a model's test of the mend of `overlap-keeps-an-old-job-running`.

**How it showed.** Ten orders were each captured by one call from a timeout. After `upgrade --overlap`, five were.

**Cause.** The limit of four links, which is meant for jobs, also counted calls of work that the runtime had reported. All calls after timeouts counted as one chain.

**Mend.** The count begins anew after each turn that leaves such work. Go's runtime is asked before a call would be withheld.

**Test.** `test_unmarked_work_in_go_outlives_the_requests_of_an_overlap` and its twin in JavaScript, and `DrainingProgram.MakesEveryCallThatFollowsATimeoutUnlessItBeganWithAJob`.

**Cost.** An endless job that a request began looks like work, and so runs in the old program for 120 s. In Go and JavaScript one that has made five calls that may write [prevents the overlap](../locks-and-jobs-in-an-overlap.md).
